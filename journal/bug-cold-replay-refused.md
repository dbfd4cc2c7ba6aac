# A replay was refused with `limit_exceeded`

- **Found by** a model tester of the commit protocol.
- **Symptom.** A committed write whose rows had grown since was resent to a restarted committer, and got 413. Across a takeover, one call could commit and get 413.
- **Cause.** With a cold write-ID index, the committer evaluates the payload first and reads the index afterwards through the same
  transaction. Every read of a transaction fails once it has exceeded a limit.
- **Fix.** After a limit or any fault, including a panic, the committer looks the ID up in the snapshot, outside the transaction's limits, and replays if it is there.
- **Cost.** One more lookup for each such refusal.
- **Test.** `a_committed_write_replays_on_a_cold_index_whatever_its_evaluation_does`.
