# A swap in flight during a restore left the branch unreadable

**Found by** the first test of a restore under a running committer; a model tester reproduced it.

**How it showed.** The restore deleted the commit's intent and put back the head that the swap replaces. The swap then landed, and the head named an
object that did not exist.

**Cause.** An ETag is a hash of the content, so the restored head matches. No conditional put can prevent that.

**Fix.** The swap continues the restored history, so only its intents are missing. If over 250 ms, which is less than any restore, lie between an
intent's put and the head that names it, the committer looks for the intent and puts it again if it is missing.

**Attempts.** That alone failed on real processes: the committer saw the head missing in mid-restore and stopped before its swap landed. It now waits
for the responses of the swaps in flight. Timing the swap alone missed a pause before it, and repeating each late put without looking first cost a
reviewing model tester 14 to 24% of the large commits on a slow link.

**What remains.** If the process is gone, or the commit refers to files that the restore deleted, the branch is `damaged` and needs the restore again. No
process has those bytes any more. Nor can a later process go back to the restored head: a head that names a missing intent is byte for byte what
the loss of an acknowledged commit's intent leaves, and going back would undo that commit silently.

**A third request for each commit** was built and dropped. A swap named only the intents that were durable before the head which it replaces was sent, so any copy
with that head has them. Every commit then waits for three puts instead of two, `hedging_stops_on_a_store_that_fails_overlapping_swaps` failed, and the commit with a
deleted file still left the branch `damaged`: its committer survives the first swap, and sends the second.

**A restore that changes each head's bytes** exists: `zograph backup` from the copy into the emptied store gives every head a new database ID, so no
earlier swap matches. It is now the documented way to restore in place (`a_delayed_swap_changes_no_database_that_a_backup_has_restored`).

**Cost.** A get of one byte for each such intent, in the background.

**Test.** `a_swap_that_outlasts_a_restore_leaves_its_commit_readable`.

**Expected to fail.** `test_swap_of_killed_server_leaves_restored_branch_readable` and
`a_delayed_swap_that_needs_a_deleted_file_leaves_the_restored_branch_readable` show what remains after a restore by another tool.
