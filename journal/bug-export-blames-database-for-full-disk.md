# An export to a full disk exited as if the database were unavailable

**Found by** a model tester of the clients.

**How it showed.** `zograph export -` into `/dev/full` exited with 6, which asks a script to retry.

**Cause.** The exporter gives a failed write of its output the code `unavailable`.

**Fix.** The command exits with 1, as for other local files. The Rust API keeps its code: `internal`, the only other candidate, asks the user to report a defect.

**Test.** `a_full_disk_for_the_output_hides_no_effect`.
