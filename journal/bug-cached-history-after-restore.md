# A running server answered from a history that a restore had removed

**Found by** the manual's own list of limits; a model tester reproduced both forms.

**How it showed.** For up to 10 s after a restore in place, a cached version returned the lost rows. And a server that had missed over 32 epochs
went on with the restored history, although rows that it had returned were gone.

**Cause.** A read of a cached version checked the head in the background, and a head names only 32 epochs.

**Fix.** Every request that states a cached version reads the head first, as a default read does. If the epochs cannot tell, the process looks
in the new state's log for the last commit that it has seen, by its time and, if the old state is in memory, by its whole entry.

**Attempts.** The time alone missed the restore on real processes: commits of new processes within one second all got the same time.

**Cost.** A read of a stated version takes a round trip to the store instead of under 2 ms, and fails in an outage of the store.

**Tests.** `the_first_read_of_a_cached_version_after_a_restore_is_damaged`, `a_process_serves_the_stores_history_or_nothing`, which no longer accepts
the restored history after many epochs, and its control `a_process_that_has_missed_many_epochs_serves_a_history_that_continues_its_own`.
