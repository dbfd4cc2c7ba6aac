# A misspelled property was null if its node came from a path or a function

- **Found by:** a model tester of queries.
- **Symptom:** `all(n IN nodes(p) WHERE n.sise > 0)` matched nothing.
- **Cause:** The binder checked only variables with known tables.
- **Fix:** It checks all node or all edge tables then, and keeps the entity type through `COLLECT`, pattern comprehensions and
  `+`.
- **Failed attempt:** A check at run time, for entities in maps and mixed lists, refused two scenarios of the openCypher kit that
  pass. Those properties stay null.
- **Cost:** None.
- **Test:** `a_property_that_no_table_has_is_an_error_wherever_its_subject_comes_from` in
  `crates/zograph-query/tests/query/refusals.rs`.
