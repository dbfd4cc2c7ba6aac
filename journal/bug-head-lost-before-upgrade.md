# A head that was lost under 0.1.0 went unreported

**Found by** a model that read the upgrade. After the head of a fork was deleted, `upgrade` and `verify --all-branches` exited with 0.

**Cause.** Format 1 has no markers, and the upgrade wrote them only for the heads that it listed.

**Fix.** Before it swaps `main`, the upgrade looks for intents whose branch has no head. Only the hash of that name is known, so it writes
`lost-heads/OWNER`. `upgrade` and `verify --all-branches` report that marker until the head is back or the marker is deleted.

**Failed attempt.** Taking the name from the branch's pin on its source needs a branch of format 2 to be loaded, so it ran after the swap of `main`, where a kill would lose it.

**Cost.** One listing of the intents that skips to the next branch after each page, and one listing in each `verify --all-branches`.

**Second fix.** In a database that `88436a9` has upgraded, such a branch has the same objects as one that was given up, so it cannot count as damage.
`verify --all-branches` now lists both kinds as `headless_branches`, with the same listing of the intents.

**Test.** `test_head_lost_before_upgrade_is_reported`, `verification_lists_a_branch_without_a_head_and_a_marker`.
