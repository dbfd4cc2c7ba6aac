# The order of joins decided whether a query failed

- **Found by:** the developers, who listed it in the manual, and a model tester of statements.
- **Symptom:** A division by zero failed on a new server, but not once the arrays were cached.
- **Cause:** Batches reordered the joins and applied a selective filter first.
- **Fix:** Patterns keep their order if a filter has arithmetic or a function that can fail for some rows.
- **Cost:** Such aggregations lose the order by statistics. A count over three hops through a node with 60,000 edges, with `a.x + c.x > 10`,
  took 0.1 s and now exceeds the limit of 20 s (development build; `tests/known_issues/test_reviews_queries.py`). A hash join can still skip a
  row for which another condition would fail.
- **Test:** `an_order_of_joins_does_not_hide_an_error_of_the_plan` in `crates/zograph-query/tests/query/forms.rs`.
