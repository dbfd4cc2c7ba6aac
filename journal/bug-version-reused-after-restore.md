# Cursors and forks named a version that a restore had given to another commit

**Found by** a model tester of copies and restores.

**How it showed.** One scan returned pages of two histories. A branch that a restore had left behind merged without a conflict and overwrote an
acknowledged value, because the new commit with its fork's version number was taken as the merge base.

**Cause.** Both named a commit by branch and version alone.

**Fix.** A commit's ID is a digest of its position, write ID and time. Cursors of scans, table streams, logs, diffs, row histories and the feed carry
it, and so does the lineage for each branch that a fork or merge descends from. A query stream already compares the rows that it skips.
Comparing commit times instead needs no stored data, but times of two branches can be out of order by over 2 s.

**Attempts.** Checking only the two merged branches let a merge from a new fork of the source pass, and erase the evidence. The merge bases are checked too.
A merge of an earlier incarnation of a name replaced the ID of the later commit, so an ID is never lowered. A log with `ancestors` first checked
each branch's latest state, which refused a healthy fork; it checks the state at the fork. Skipping that check once
the fork had expired mixed two histories, as a model tester found, so the latest state then stands for it.

**Without an ID.** The cursor of a merge's conflicts was missed at first, and now has the IDs too. Forks and merges of `88436a9` have none. Their ancestor
counts as lost if that version is missing, or if it is over 10 s later than the fork and lacks the fork's pin. Neither sign suffices alone:
times can be out of order, and a collector releases pins.

A cursor of `88436a9` holds only a version and the database's ID. It can have named only a commit of format 1 or 2, so it is refused if the intent
of that version has format 3.

**Second fix.** That missed a replacing commit within 10 s of the fork. But no release's collector gives up the pin of a retained commit, or that of a branch's latest
ancestor in an existing branch or a retained version. If such a pin is missing, the source has been restored, so any later time suffices. Only the fork's own pin counts then.

Two model testers found its cost. The earlier releases read the store's clock in whole seconds, so they often dated a fork before the commit that it forks. A restore to between the two then looks like a replaced
commit, and the intact fork is `damaged`. A tolerance would bring back the silent overwrite for that long, which is worse, so the refusal stays: `test_fork_that_is_dated_before_its_fork_point_merges_without_its_pin` is expected to fail.

**What remains.** Such a fork, if the replacing commit has no later time, because the store's clock stepped back or `88436a9` dated the fork in the future. A restore
to just after the commit, which loses only the pin and must merge, leaves the same pins, lineage and order of times. Refusing on the missing pin alone would refuse that fork too.
Only a comparison of all rows with the fork's first version could tell them apart, while that is retained; it was not built. The 10 s still apply where a collector may have released the pin: to
an ancestor that came through a third branch whose version has expired, or to an earlier version of the holder. And such a cursor, if the replacing commit has an earlier
format too: it has the same bytes for both commits, so accepting the right one means accepting the other. For a cursor of 0.1.0 inside a commit, only the
commit before is checked.

Refusing every cursor without an ID was tried. It fails `a_cursor_from_before_the_upgrade_stays_valid`: the upgrade promises that feed cursors stay valid, and a
reader that starts again from its last version skips the same commit.

**Cost.** One lookup in the log for each cursor, fork and merge, and one more row in the lineage, which `88436a9` ignores.

**Tests.** `a_cursor_of_a_lost_history_is_refused`, `a_branch_that_descends_from_a_lost_commit_is_neither_merged_nor_compared`,
`a_conflict_cursor_of_a_lost_history_is_refused`, `test_fork_of_earlier_release_does_not_overwrite_restored_source`,
`test_fork_of_earlier_release_notices_immediate_restore`, `test_feed_cursor_of_earlier_release_skips_no_commit_after_restore`.

**Expected to fail.** `test_fork_of_earlier_release_notices_restore_with_earlier_clock`, `test_feed_cursor_skips_no_commit_that_earlier_release_wrote_after_restore`.
