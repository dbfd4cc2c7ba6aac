# A status call through a server of 0.1.0 made an unused name `damaged`

- **Found by:** a model tester of upgrades.
- **How it showed:** After the upgrade, every fork to that name failed with "was lost and given up".
- **Cause:** Format 1 creates a head at the old key without reading `main`. Its intent, without a head at the new key, looked like a name that was given up.
- **Fix:** The first committer of the name upgrades an old head that has no commit, which keeps its fence.
- **Cost:** None. Until then, backups omit that fence.
- **Test:** `a_name_that_format_1_has_fenced_after_the_upgrade_can_be_created`.
