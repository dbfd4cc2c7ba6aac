# The history of a row listed a change of another table

**Found by** a model tester of the operator's tools, with a fuzzer of restores.

**How it showed.** One commit replaced a table by another of its name. That one was renamed, and a third took the name. A history in the third ended with an insertion into the second, so the row seemed to exist.

**Cause.** The history continued in the dropped table, but reported the new side of that commit's diff too.

**Fix.** A history that continues in a dropped table reports only that table's row.

**Test.** `history_of_a_new_table_omits_a_table_that_was_renamed_from_its_name`.
