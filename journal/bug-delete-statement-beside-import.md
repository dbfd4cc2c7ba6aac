# A `DELETE` statement beside a large import gave a result of no serial order

**Found by** a model tester of known issues.

**How it showed.** A statement deleted all files below a directory. The import skipped the existing one and created a new one there. A condition on a
column that the import changes, such as `generation < 5`, has the same fault.

**Cause.** To skip a deleted file is to order the import before the deletion. That is right only if the deletion would select the same files after the
import.

**Fix.** The log entry of a statement, a transaction or an update job that changes a `File` table says so, unless it is one statement that deletes by
a constant path. The import fails with `conflict` if such a commit has deleted one of its files.

**Alternatives.** A conflict only if the import creates a file misses the conditions on changed columns. A conflict for every statement would refuse
the common deletion of one path. Neither was built.

**Guards** had [the same fault](bug-guarded-commit-beside-import.md).

**Cost.** Three bytes in such a log entry. Deletions by a list of paths or in a transaction now fail the import instead of making it skip.

**Test.** `a_large_import_fails_beside_a_deletion_that_depends_on_its_rows`.
