# A backup succeeds although its destination was replaced by its own snapshot

- **Found by:** a model reviewer of the fix in `bug-first-backup-into-emptied-destination.md`.
- **Symptom:** Another tool puts the previous backup back while the next one runs. The backup exits with 0, and the copy is `damaged`.
- **Cause:** The snapshot has the ID and the state that the backup expects, but lacks the objects that it has copied so far.
- **Fix:** Each attempt puts a marker with a nonce before it copies, and requires it before and after its publication. Its last request
  checks that the published state is still there, which detects a replacement during the cleanup. The check before the publication is not needed
  for the exit code, but it leaves the snapshot valid. The marker's key has the generation, so a backup can delete the markers of killed
  attempts without a clock: those of an earlier generation can no longer publish. One shared marker would make concurrent backups fail each other.
  If the marker is missing after the publication, the snapshot may have new heads, so the backup deletes `last-backup` and the next one scans everything.
- **Cost:** One put, three gets, one listing and one deletion for each backup.
- **Second fix:** A snapshot that is both taken and put back during one attempt has the marker, and lacks the objects put in between. No number of markers
  detects that, since one put fits between any two. So the backup puts a second marker after its copies and then lists what it has put, and it reads the heads
  back after the state is complete. A snapshot from before such a put lacks it, and one from after it has all that the read has found. That costs two listings
  and one get for each changed branch, and 8 bytes of memory for each copied object. Running the copy pass twice would have doubled the reads of the source.
  `backup_that_succeeds_despite_a_rollback_of_its_destination_is_complete` takes the snapshot at every request.
- **Also:** A restore whose destination is emptied between the puts of its parts and of its state fails because of the missing part, and not with `conflict`.
- **Test:** `backup_fails_if_its_destination_is_replaced_by_its_own_snapshot`.
