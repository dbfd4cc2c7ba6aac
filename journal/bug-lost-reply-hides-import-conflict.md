# A lost reply turned an import's conflict into an overwrite

**Found by** a model auditor of changed tests, and shown on real processes by a model tester.

**How it showed.** A large import failed with `conflict`, and the reply that named its job was lost. The command resent its request, overwrote a newer
import and an edit, and exited with 0.

**Cause.** A refusal emptied the row with the base of the write ID's first job, on the assumption that the client had seen it.

**Fix.** Only a success deletes that row. Every request with the write ID examines the same commits, and so meets the same conflict.

**Alternatives.** Fencing the write ID would also refuse a request whose cause of refusal is gone, such as a constraint violation. It was not built.

**What remains.** A row that an earlier build has emptied has no version, so the next request with that write ID is a new import.

**Cost.** After a `conflict`, an import needs a new write ID. The row of a refused write ID keeps about 20 bytes.

**Test.** `a_resent_import_keeps_a_file_beside_a_conflicting_edit`. It had been changed to assert the overwrite.
