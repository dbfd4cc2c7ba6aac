# The age, owner and expiry of a branch

**Problem.** Agents create branches and leave them. A listing had only names and versions.

| Where to store the expiry | Result |
|---|---|
| The head | A listing would need no further request, but heads and checkpoints of format 1 would need a second layout |
| The lineage tree | Forks, restores and adopting merges copy trees, so each would have to repair it |
| Metadata of the creating commit | Chosen. It belongs to one incarnation, never expires, and that entry has the owner and the time too |

The cost is a read of each branch's state and log, so `details` is a parameter and a plain listing still reads only heads. The setting cannot be
changed. An idle timeout rather than a fixed date makes that acceptable: any commit renews the branch.

The collector deletes expired branches, because it is the one job that operators already schedule and servers keep no timers. The check of
`force=false` was not enough for it: two branches that have merged each other both pass, and concurrent deletions would then abandon both. So for
an expiry, only a merge into a branch that never expires counts.
