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

## Concurrent checked deletions

The same write skew lost commits without any expiry. `feature` is merged only into `staging`; the deletion of each finds the commits in the
other, and both succeed. A cleanup script that runs in parallel does exactly that.

| Option | Result |
|---|---|
| One lock for all deletions, as a job on `main` | A paused holder must be fenced, which spends the client's write ID |
| Mark the branch as being deleted, then check | A crash leaves the mark, so others need a way to revoke it |
| Require an unchanged log position | Any heartbeat, pin or checkpoint of the branch refuses the deletion |
| A fence per branch name | Chosen. It leaves no state to clean up |

A deletion that counts on branches other than `main` reads its own fence, raises theirs, checks again, and commits only if its own is unchanged.
Suppose A counts on B and both are deleted. A saw B after raising its fence, so B read its fence later, and then checked. If B counted on A, it raised
A's fence while A still existed, and A is refused. Otherwise B counted on a third branch, to which the same argument applies at a later time.
A branch that is merged into `main` pays nothing.
