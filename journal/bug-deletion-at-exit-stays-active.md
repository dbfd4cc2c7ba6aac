# A branch that a command deleted stayed active in the catalog

**Found by** a model tester of branches and collections.

**How it showed.** With no server running, every listing read the head of each branch that `zograph branch delete --store` had deleted.

**Cause.** The entry is deactivated after the role is released. The command released it while exiting, when it could no longer claim `main`.

**Fix.** An exiting process first ends its epochs on deleted branches, and waits up to 2 s for their updates of the catalog.

**Cost.** Such a command also claims `main`, which takes about four more round trips.

**Test.** `a_process_that_exits_after_a_deletion_deactivates_the_name`.
