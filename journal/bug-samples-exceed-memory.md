# Sampled writes took the successors beyond their memory

**Found by** a model tester of the commit path.

**How it showed.** Commits of under 8 KiB that stored 100 MB each, through a default value, were refused by a committer with 512 MiB. Both successors reached 650 to 1,150 MiB.

**Cause.** A successor evaluated up to 192 samples at once without a meter, so none reserved memory or yielded.

**Fix.** A sample has a meter like any write. It is dropped once it holds more than a small write, so it keeps no memory from real large writes.

**Cost.** Such a write warms the successor's cache only with its first reads.

**Test.** `test_sampled_writes_stay_within_limit_of_successors`.
