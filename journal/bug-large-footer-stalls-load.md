# A load with a large footer or window stalled beside reads

- **Found by:** a model tester of the clients.
- **Symptom:** While two sorted streams held 260 MiB, a Parquet file of 2 MB with a footer of 340 KB stayed at `reading 0`. Two such loads
  held both permits, so every other load was `throttled`.
- **Cause:** [To rule out a deadlock](bug-footers-and-windows-outside-budget.md), any input above 8 MiB waited for 524 MiB of the budget.
- **Fix:** An input of up to a sixth of class `job`, 145 MiB by default, is charged its own size. Its load is then charged at most half of
  the class, and it opens only while other jobs hold at most the other half, so the threads of one load can always proceed.
- **Rejected:** Forcing the reservation of a thread that is alone. Two loads could then take 1,048 MiB beside a full budget.
- **Cost:** While such an input is open, the largest row groups are charged 436 instead of 524 MiB.
- **Tests:** `large_footers_and_windows_are_read_while_other_requests_hold_memory`, `two_loads_with_large_inputs_do_not_deadlock`.
