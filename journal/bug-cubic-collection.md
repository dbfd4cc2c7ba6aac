# A collection took cubic time after two names had been forked from each other

**Found by** a model tester of branches and collections.

**How it showed.** 200 alternating forks with one row each took minutes.

**Cause.** Each pin is needed until the next one is released, and each release examined all pins and all pinned versions of the holder again.

**Fix.** A version depends on no later commit. So after a release, only the commits after the preceding pinned version are examined. One full pass
follows the chain.

**Cost.** One more pass over the holders that have lost a root.

**Test.** `the_work_of_a_collection_is_linear_in_the_forks_between_two_names`.
