# While listings failed, the failover of a fork took 16 s

- **Found by:** a model tester of store faults.
- **How it showed:** The store answered only listings with 503. The first commit of each epoch of a fork waited 11 to 20 s.
- **Cause:** The epoch waits for the [listing of its witness](bug-names-hidden-by-catalog.md), and activated its entry instead only after all retries of that listing.
- **Fix:** After 0.5 s or four puts it also starts the activation, and takes whichever succeeds first.
- **Cost:** One request to `main` for an epoch whose listing is slow.
- **Test:** `failing_listings_of_witnesses_delay_the_first_commit_of_a_fork_by_little`.
