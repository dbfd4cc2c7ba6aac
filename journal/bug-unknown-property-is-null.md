# A misspelled property was null if its node came from a path or a function

- **Found by:** a model tester of queries.
- **Symptom:** `all(n IN nodes(p) WHERE n.sise > 0)` matched nothing.
- **Cause:** The binder checked only variables with known tables.
- **Fix:** It checks all node or all edge tables then, and keeps the entity type through `COLLECT`, pattern comprehensions and
  `+`. An entity from a map or a mixed list is checked at run time.
- **Failed attempt:** That check also covered `list[1].name` for a list with several types, and refused two scenarios of the openCypher
  kit, which require null. That form stays null.
- **Cost:** A search of the catalog whenever an entity of unknown type lacks the column.
- **Test:** `a_property_that_no_table_has_is_an_error_wherever_its_subject_comes_from` and
  `a_property_that_no_table_has_is_an_error_for_a_node_in_a_map` in
  `crates/zograph-query/tests/query/refusals.rs`.
