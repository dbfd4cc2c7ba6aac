# A condition failed its query although its guard was false

**Found by** a model tester of queries.

**How it showed.** `WHERE EXISTS { ... } AND d.size / d.file_count > 1` failed with a division by zero for a row without the subquery's match.
A comparison of a string column with a date column failed in single rows and succeeded in batches, so the outcome depended on the cached arrays.

**Cause.** The planner moves a condition before subqueries, `rand()` and scans, but deferred its errors only in a pattern with several nodes. It also took every comparison for infallible, although one can parse a string.

**Fix.** The errors of a condition are deferred whenever it runs before one that is written earlier, or before a scan. A fallible condition with a subquery or `rand()` cannot be evaluated twice, so it waits for the earlier ones.
A comparison is fallible if it parses the strings of a varying operand, which also keeps batches from reordering its joins.

No static type describes a date in a parameter, a list or a map, so each expression records whether it may hold one. The sources are temporal functions, such columns and parameters with a type annotation.
A statement has one plan for each set of annotated parameters.
A function or operator that takes a property with different types in different tables is fallible too.

**Tried and undone.** Taking every operand of unknown static type for a possible date made a subquery with `toLower(x.name) = $name` wait for the conditions before it,
and a query went from 0.3 s to its time limit. So did the next version, as a model tester found, for a variable in a statement with an unrelated date. A condition with a subquery now ignores
what is only assumed of variables and of mixed types, so its error can still escape a guard on a later node, as the manual says.

**Open.** A model tester of these fixes found three more forms, each an error and never a wrong row. The assumed types are cleared inside a subquery too, so its own pattern defers nothing for them.
A value whose type varies by `coalesce`, `CASE` or a subscript is not marked as mixed. A division by a constant counts as infallible, but -1 can overflow. No fix was tried. The static types do not tell
`coalesce(d.size, 0)` from `coalesce(d.name, d.id)`, and marking both would stop batches from reordering the joins of common queries. A model tester of the clients found a fourth: `take_element_filters` moves an `all` or `none`
over a path into the traversal without deferring its errors. Deferral would have to keep the path's slot, which that step releases.

**Cost.** A deferred condition is evaluated again for each match. A fallible subquery that is written after a condition on a later node runs for each match of that node.

**Tests.** `tests/known_issues/test_query_errors.py`.
