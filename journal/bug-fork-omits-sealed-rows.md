# A fork of a named version lacked the rows of a sealed memtable

**Found by.** A model tester, by reading the code. It showed the race by suspending one thread of a server.

**Symptom.** A fork with `source_version` was acknowledged with 1 of 101 rows, and `verify` found nothing. No release had fork points.

**Cause.** Such a fork takes its snapshot before the lock of the deltas, so the deltas can see a snapshot from before a checkpoint after one from after it.
The later snapshot had dropped the deltas that held only the sealed memtable. The remaining delta also had a part of that memtable, which counted as covering all of it.

**Fix.** A delta is used only if no memtable has a row between the end of the delta before it and its own start. That holds for snapshots in any order.

**Test.** `deltas_hold_every_row_for_any_order_of_snapshots` tries every sequence of four snapshots around a checkpoint.
