# A swap in flight during a restore left the branch unreadable

**Found by** the first test of a restore under a running committer; a model tester reproduced it.

**How it showed.** The restore deleted the commit's intent and put back the head that the swap replaces. The swap then landed, and the head named an
object that did not exist.

**Cause.** An ETag is a hash of the content, so the restored head matches. No conditional put can prevent that.

**Fix.** The swap continues the restored history, so only its intents are missing. The committer puts them again after a swap that took over 250 ms,
which is less than any restore.

**Attempts.** That alone failed on real processes: the committer saw the head missing in mid-restore and stopped before its swap landed. It now waits
for the responses of the swaps in flight.

**What remains.** If the process is gone, or the commit refers to files that the restore deleted, the branch is `damaged` and needs the restore again. No
process has those bytes any more.

**Cost.** One put and one get for each intent of a slow swap, in the background.

**Test.** `a_swap_that_outlasts_a_restore_leaves_its_commit_readable`.
