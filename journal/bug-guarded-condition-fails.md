# A condition failed its query although its guard was false

**Found by** a model tester of queries.

**How it showed.** `WHERE EXISTS { ... } AND d.size / d.file_count > 1` failed with a division by zero for a row without the subquery's match.
A comparison of a string column with a date column failed in single rows and succeeded in batches, so the outcome depended on the cached arrays.

**Cause.** The planner moves a condition before subqueries, `rand()` and scans, but deferred its errors only in a pattern with several nodes. It also took every comparison for infallible, although one can parse a string.

**Fix.** The errors of a condition are deferred whenever it runs before one that is written earlier, or before a scan. A fallible condition with a subquery or `rand()` cannot be evaluated twice, so it waits for the earlier ones.
A comparison is fallible if it parses the strings of a varying operand, which also keeps batches from reordering its joins.

**What remains.** Fallibility follows from static types. It is not seen if the date comes from a parameter, a list or a map, and the string from an expression other than a column.

**Tried and undone.** Taking every operand of unknown static type for a possible date fixed all eight such cases. But a subquery with `toLower(x.name) = $name` then waited for the conditions before it,
and a query went from 0.3 s to its time limit. Left to try: do that only in a second plan, for statements that have typed parameters, call a temporal function or read such a column.

**Cost.** A deferred condition is evaluated again for each match. A fallible subquery that is written after a condition on a later node runs for each match of that node.

**Tests.** `tests/known_issues/test_query_errors.py`.
