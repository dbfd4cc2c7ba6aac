# Generated keys

**Problem.** A generated `_id` was a random 62-bit base plus a count. `JSON.parse` rounds such a value by up to 256, and the rows of
one statement are consecutive, so the rounded key usually names another row, and an update changes it with no error. Loads refused rows without `_id`.

| Option | Result |
|---|---|
| Return the key as a string | Changes the JSON of an `int64` column for every client |
| Random 53-bit values | By the birthday bound, 100 M rows have a collision with a probability of 43%. No check sees one between two forks |
| A counter in each branch | Forks repeat each other's keys, and all creating commits conflict on one row |
| A counter row in `main` | Backups copy it at no cost, but a write to a fork then needs the committer of `main` |
| **One counter object, with ranges for each process** | Chosen, and the only one built. A commit takes a mutex; only the first key of a process waits for the store |

**The clock is a lower bound.** A counter from 1 returns to used keys after a loss or a restore in place, while clients and forks
still have them. It also gives every database the same keys, and those that users choose. So a range starts at the maximum of the counter,
the end of the process's last range, and the microseconds since 2026. With an intact counter, uniqueness does not depend on the clock. The clock's part is capped at 2^52,
so a wrong clock cannot exhaust the keys. A marker could detect a loss, but not a restore, and would stop writes until a repair.
Ranges can be ahead of the clock, so the counter also has [a mirror](bug-lost-key-counter-repeats-keys.md).

**Range length.** Ranges double from 2^14 to 2^22 keys, which are 16 ms to 4.2 s of the clock. Short processes thus keep the counter near the clock,
and busy ones rarely swap it. The next range is reserved when half of one is used. The standby's sample evaluations reserve its first range before a takeover.

**Backups** raise the destination's counter after reading the heads and before publishing them. Raising a counter is always safe, so it
is not part of the atomic publication, and cannot harm a copy that is promoted meanwhile.

**Loads** parse on threads that cannot await, so each chunk reserves a key for each of its lines first, even if its rows turn out to have keys. One range probe skips existing nodes.
Edges sort by their endpoints, so no such probe exists: the plan lists the generated ranges, and a collision in them is a `conflict`.

**Resends** replay the stored result. An evaluation that is repeated takes new keys. Update jobs create no rows.

**Limit.** One key of S3 accepts about 15 swaps a second, so hundreds of processes that need their first key at the same moment wait for
seconds, and [their writes are resent](bug-wait-for-keys-exceeds-time-limit.md). Several counters over disjoint parts of the key space would remove that.

**Other integers of the API.** Job IDs, cursors, part IDs, database IDs and `id()` are strings. Versions and counts stay below 2^48, and durations have limits.
