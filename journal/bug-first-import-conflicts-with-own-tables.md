# A first import conflicted with its own commit of the tables

**Found by** a model tester of the clients.

**How it showed.** After its server was killed, every resend of a branch's first SCIP import with `expected_version` failed with `conflict`, although nobody else had written.

**Cause.** The import creates its tables in a commit of their own, and advanced its expected version past that commit only in memory.

**Fix.** Such a commit has a write ID that derives from the import's and from the expected version. A resend looks it up, and advances too.

**Cost.** One lookup for a large import with `expected_version`, and for a small one after a conflict.

**Test.** `a_repeated_first_import_does_not_conflict_with_its_own_tables`.
