# A backup succeeds although its destination was replaced by its own snapshot (open)

- **Found by:** a model reviewer of the fix in `bug-first-backup-into-emptied-destination.md`.
- **Symptom:** Another tool puts the previous backup back while the next one runs. The backup exits with 0, and the copy is `damaged`.
- **Cause:** The snapshot has the ID and the state that the backup expects, but lacks the objects that it has copied so far.
- **Fix:** none yet. Each attempt could put an object of its own before it copies, and require that object after its publication.
- **Also:** A restore whose destination is emptied between the puts of its parts and of its state fails because of the missing part, and not with `conflict`.
- **Test:** `backup_fails_if_its_destination_is_replaced_by_its_own_snapshot`, which is expected to fail.
