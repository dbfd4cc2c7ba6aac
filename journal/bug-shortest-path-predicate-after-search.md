# A predicate on a shortest path was applied after the search

- **Found by:** a model tester of queries.
- **Symptom:** No rows if the predicate also read a third variable of the `MATCH`; an index changed the answer.
- **Cause:** The planner left such predicates out of the search, or took them depending on the join order.
- **Fix:** A search waits until the variables of its predicates are bound. A predicate on several shortest paths belongs to the
  last.
- **Cost:** The search runs once for each binding of those variables.
- **Test:** `a_predicate_that_reads_other_variables_of_the_pattern_applies_during_the_search` in
  `crates/zograph-query/tests/query/shortest_paths.rs`.
