# The order or the method of joins decided whether a query failed

- **Found by:** the developers, who listed it in the manual, and a model tester of statements.
- **Symptom:** A division by zero failed on a new server, but not once the arrays were cached, or only without a hash join.
- **Cause:** A condition was evaluated for whichever partial matches the form of the plan produced. Single rows also evaluated the conditions after
  one that was null, and batches did not.
- **Fix:** In a pattern with several nodes, a condition that can fail counts as true on an error, and is evaluated again for each whole match. Batches
  evaluate it once, and leave the outcome to single rows on any error. A filter stops at its first null condition.
- **Attempts that failed:** Keeping the order of `EXPLAIN` for every such condition. It missed hash joins, and a count of 0.1 s through a node with
  60,000 edges exceeded the limit of 20 s.
- **Cost:** Single rows evaluate such a condition twice for a match. A query whose condition fails for a row that is no match runs in single rows.
  Neither was measured.
- **Test:** `a_condition_fails_only_for_a_match_that_meets_the_other_conditions` and the four tests after it in
  `crates/zograph-query/tests/query/forms.rs`.
