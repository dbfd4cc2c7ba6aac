# A merge misses the conflict of an owner that is inserted while it runs (open)

**Found by** a model tester of merges.

**How it showed.** Only the target had the table of the owners. It had deleted an owner with its rows, and the source one of those rows. A commit that inserted
the owner again made the merge a conflict if it came first, and not if it landed during the merge.

**Cause,** read and not traced. A unit whose owner exists on neither side has no conflict, and `affects_decision` takes an owner that appears later for harmless.

**Possible fix, not tried.** Guard the owner's key of such a unit, so that its insertion causes a new plan.

**Expected to fail.** `an_owner_that_is_inserted_during_a_merge_conflicts_like_an_earlier_one`.
