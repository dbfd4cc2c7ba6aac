# A follower without the store failed the reads of healthy servers

**Found by.** A tester of histories.

**Symptom.** On a branch that was read and not written, one follower lost its route to the store. For as long as that lasted, 73% of
the cold reads through other servers took 4 to 20 s.

**Cause.** The follower left only after the committer had made 8 swaps, which proved that the store worked for others. Without commits
there are none. It was also a candidate again after 10 s, whether or not its route had returned.

**Fix.** The evidence is now 8 successive reads of the head that the follower asks the committer to make. The follower's own read runs
on the threads that answer forwarded reads. It is no candidate until such a read succeeds.

**Cost.** While a follower's gets are late, the committer makes up to 12 gets a second for it.

**Test.** `a_follower_without_the_store_leaves_an_unwritten_branch_until_its_route_returns`.
