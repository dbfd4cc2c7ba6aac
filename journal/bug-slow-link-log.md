# A version could never be read over a slow link

**Found by.** A tester of progress.

**Symptom.** Over a link of 5 MB/s, each read of one row of a tagged version downloaded 110 MB, and failed after 22 s.

**Cause.** A version needs its segment of the log, up to 96 MiB. The request's time limit cancelled the download, and nothing was kept.
Also, 32 concurrent gets share the link, so all can time out before any ends.

**Fix.** If none of several gets ends for 5 s, or one fails, they continue one at a time, and the window grows again while they are
fast. From then on the intents are kept in an evictable cache for two minutes, so the next attempt continues. This is below every read
of a log: versions, forks, diffs and the latest state.

**Cost.** The first attempts still fail with `unavailable`. The cache takes up to 256 MiB of the memory for caches. During an outage of
the store, a read of a log can take 5 s longer to fail.

**Test.** `attempts_to_read_a_log_over_a_slow_link_continue_each_other`.
