# A truncated SCIP index pruned most of a repository

**Found by** a model tester of known issues.

**How it showed.** An index that ended after its first document made `--prune` delete 199 of 200 files, with exit code 0.

**Cause.** Protocol Buffers has no end marker, so the same bytes are the complete index of a project with one file.

**Fix.** `--prune` refuses to shrink a repository by over half and by over 100 files, unless `--allow-mass-prune` is given. It compares the numbers of
files, so moving a directory is not refused.

**What remains.** An index that lacks fewer files is pruned. No complete fix exists: its bytes, and the stored state, equal those of an ordinary
deletion, which must commit.

**Cost.** A real deletion of that size needs the option once.

**Test.** `prune_refuses_an_index_that_lacks_most_files`, and the expected failure `prune_refuses_an_index_that_lacks_its_last_document`.
