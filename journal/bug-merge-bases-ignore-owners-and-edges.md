# After a criss-cross merge, opposite resolutions merged without a conflict

- **Found by** a model tester of merges. A row or edge that a branch had just kept was deleted, and an owner declaration was
  replaced.
- **Cause:** the bases were merged row by row. Their merge was the union of two conflicting units, so the side that had rejected
  a row seemed to have deleted it.
- **Fix:** `base/disputes.rs` finds the units and references on which the bases conflict, and every difference of the bases in
  those is ambiguous. So is an owner declaration on which they conflict. Both models of the merge had the same fault for edges.
- **Cost:** a merge, and each page of a diff, with several bases reads the changes that those made to edge and owned tables once
  more, and holds the keys of the changed owners in memory.
- **Tests:** `schema_merges/several_bases.rs`: the three `opposite_resolutions_*` tests.
