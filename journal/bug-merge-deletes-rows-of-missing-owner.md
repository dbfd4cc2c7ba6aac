# A merge deleted rows whose owner was missing, without a conflict

- **Found by** a model tester of merges. One side declared an owner, and the other deleted that owner and wrote rows that name
  it. A model tester of public bug reports lost a node that both sides had, after it returned to an owner that the other side
  had deleted.
- **Cause:** a row was dropped for good whenever its missing owner existed in the merge base.
- **Fix:** a missing owner is a dangling reference like any other, so it is listed or resolved. A drop is computed again
  whenever a later pass replaces a unit.
- **Failed attempt:** that also counted the rows that format 1 left behind when it deleted a file, and the fixture of its code
  graph showed it. A side that declares the ownership has deleted those with their owner.
- **Tests:** `schema_merges/owners.rs`: `rows_of_an_owner_deleted_without_the_declaration_conflict`,
  `row_that_returns_to_a_deleted_owner_restores_it`. An older test asserted the silent deletion, and now expects the conflict
  first.
