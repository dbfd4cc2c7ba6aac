# A failover in a restored database waited for a listing

- **Found by:** a model reviewer of the fix in `bug-stale-declaration-allows-given-up-name.md`, which caused it. No release had it.
- **Symptom:** While only listings failed or stalled, a killed committer delayed writes by 13 to 21 s.
- **Cause:** Each process's first takeover awaited `delete_stale_declarations`, also in a copy that was already promoted, and then ignored its error.
- **Fix:** In a promoted copy, that call runs in the background. The promotion itself still awaits it.
- **Cost:** A process that exits at once may leave a late declaration to the next one.
- **Test:** `takeover_in_a_promoted_copy_does_not_wait_for_the_listing_of_declarations`.
