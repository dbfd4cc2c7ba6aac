# One of two overlapping collections never ended

**Found by** a model tester of branches and collections.

**How it showed.** After a deleted branch was restored by a fork of itself, a collection sent the same release for good.

**Cause.** Another collector had narrowed the pin, so the release was refused. The pin stayed gathered, and each try marked its holder as changed.

**Fix.** A pin whose release is refused is left to the next collection.

**Cost.** None.

**Test.** `a_collection_ends_if_another_has_narrowed_a_pin_that_a_name_holds_on_itself`.
