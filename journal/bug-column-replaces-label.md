# A column named `_label` replaced the label of a node

**Found by** a model tester of the clients.

**How it showed.** `RETURN n` had that column's value in `_label`, so the node seemed to be of another table.

**Cause.** The label and the columns share one JSON object, and the column took precedence.

**Fix.** `_label` is always the table. A column named `_label`, `__label` and so on gets one more underscore there, so no two fields collide.
`n._label` and `properties(n)` keep the name.

**Alternative.** Refusing the name would not repair stored tables, and their exports would no longer load.

**Cost.** A client that read such a column from a whole node must use the new field.

**Test.** `no_column_replaces_the_label_of_a_node`.
