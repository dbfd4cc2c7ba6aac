# Large reads built their answers while they waited for their permit

**Found by** a model tester of the [fix for small answers](bug-small-answers-wait-as-large-ones.md), which had caused it. No release has it.

**How it showed.** 80 clients sent reads of 32 `edges` lookups with answers of 9 MB. A replica that may build two at a time had 856 to 970 MiB, and with one scan instead 772 MiB.

**Cause.** Each operation compared 256 KiB with the finished pages and its own. While one waited for the permit, the next started and built as much again. A waiting scan also kept its read-ahead.

**Fix.** All operations of a read count their rows together. At 256 KiB the read drops its pages and scanners, waits for the permit, and starts again on the same snapshot.
The replicas then had 220 to 260 MiB, and 313 to 364 MiB with the scan (one run each, dev build).

**Cost.** A large answer builds its first 256 KiB twice. The limit of 64 MiB on a response is checked at each row, not at each page.

**Test.** `large_reads_hold_no_rows_while_they_wait_for_their_permit`.
