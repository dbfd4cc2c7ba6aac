# A large SCIP import that started again overwrote newer files

- **Found by:** a model tester of the clients.
- **Symptom:** One file got an older generation during an import. The import then also overwrote the files that had got newer generations or
  deletion markers, and reported none as kept.
- **Cause:** Each plan judged only the commits after its own base.
- **Fix:** A repeated plan first classifies the commits since the base of the first plan, and keeps their files unless it must overwrite them.
  Carrying over the kept files would miss the commits between the refusal and the new base.
- **Cost:** One more scan of those changes for each plan.
- **Test:** `a_large_import_that_starts_again_still_keeps_the_other_files` in `load/serial_orders.rs`.
