# The history of a row depended on compactions

**Found by** a model tester of the operator's tools, whose fuzzer compared a maintained database with an unmaintained one.

**How it showed.** A table was dropped, and a later one was renamed to or from its name. The history of a key that the later table lacked listed the dropped table's changes in one database and not in the other.

**Cause.** For an absent row the search skips schema changes. If it skipped the rename and the creation, it looked for a dropped table with the present name, and otherwise for one with the first name. A compaction changes where it stops.

**Fix.** A step that would skip the table's creation goes to its last schema change instead, so the first name always counts.

**Cost.** Such a history reads each schema change of its table.

**Test.** `history_continues_under_the_name_with_which_its_table_was_created`.
