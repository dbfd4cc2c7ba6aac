# MinIO held two heads with one sequence (open, seen once)

- **Found by:** A model tester of the core, in one of five runs on MinIO 2025-01-20 on an overloaded machine. Five runs on the emulator had no such fault.
- **Symptom:** The committer was killed, and the standby took over at sequence 138. A second later, three servers saw another head with that
  sequence and stopped serving the branch with `damaged`. The others continued. The checker found no lost commit, but one that the successor had
  acknowledged in between would have been lost.
- **Likely cause:** A server records only a head that the store has returned or accepted, so the store applied two swaps of one ETag. When a client
  disconnects, MinIO releases the object's lock without waiting for the rename that commits the put (`WithDeadline` around `RenameData`).
- **Attempts to reproduce it:** Three equal runs, and nine with closed connections, starved CPU or delayed renames, had no fault. With the rename delayed
  by 2 s before the system call, a second put with the same `If-Match`, sent during that delay, succeeded in 5 of 5 cases. The late rename then failed, because
  MinIO had removed its source. A rename that stalls inside the kernel was not tried.
- **Why it is not fixed:** A killed process cannot keep its connection open, and no later request can stop a rename that the store has begun. A wait before
  the takeover would only narrow the window. The [start-up check](bug-probe-passes-non-atomic-store.md) cannot provoke it.
- **Limit:** No start-up check can detect this kind of fault; see `bug-probe-passes-non-atomic-store.md`.
