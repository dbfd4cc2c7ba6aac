# A merge deleted or overwrote a row that was committed while it ran

- **Found by** a model tester of merges. A symbol inserted into another file during the merge was deleted, and a restored node
  without an owner overwrote a newer value.
- **Cause:** the plan stored "no row" for a key whose source version had lost, and applied it to whatever the target had at the
  commit. The guard of a single restored row was stored under its own table, but an owned table was checked only against the
  guards of its owners.
- **Fix:** a row whose version on one side has lost is taken from the other side, present or not, which stays right under
  concurrent writes. Both ends of a resolved reference are guarded by key and by owner, and so are new edges of a restored node.
- **Cost:** such a commit makes the merge plan again.
- **Tests:** `schema_merges/owners.rs`: the three `concurrent_*` tests.
