# A backup never chose its heads beside short-lived branches

**Found by** a model tester of backups.

**How it showed.** With 4,000 deleted names and eight agents that fork, merge and delete, the phase `read heads` did not end.

**Cause.** Adding a branch to the cut always advanced `main` too, for the branch's entry in the catalog. That head had the merges of yet other new
branches. Every round also read all deleted heads again.

**Fix.** `main` advances only if its catalog lacks the entry. A branch that `main` has merged has one already. A deleted head is read once, unless its
entry changes.

**Cost.** A load of the state of `main` in each round that adds a head.

**Test.** `a_backup_chooses_its_heads_beside_short_lived_branches`.
