# A store error during a refresh was reported as `damaged`

**Found by** a model tester's history checker, with a quarter of the store's requests denied.

**How it showed.** A read of a pinned version answered 500 `damaged` for a file that `gc` had rightly deleted.

**Cause.** After a missing file, a read refreshes its state and tries again. The refresh dropped its error, so each try used the same old state.

**Fix.** The refresh returns the store's error, in reads, merges and the collector.

**Test.** `a_read_that_cannot_refresh_a_collected_state_reports_the_stores_error`.
