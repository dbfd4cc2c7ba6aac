# The hints of deleted names were overwritten without a condition

**Found by** the simulator, with `--topology agents` and the seeds 300659 and 302204.

**How it showed.** Its audit of the store reported `name-witnesses/checked-heads was reused for other bytes`.

**Cause.** That hint and `deleted-files` were replaced by plain puts, which the audit allows only for immutable objects. A delayed put could replace a
later hint, so that the next collection read those branches again.

**Fix.** Both are swapped against the object that was read. The audit is unchanged.

**Cost.** Of two overlapping collections, only the first stores its hint.

**Test.** `collections_replace_their_hints_of_deleted_names_by_swaps`.
