# Transactions

**Problem.** "Read, decide, write" had no safe form. `expected_version` fails after any commit, so it never succeeds on a busy branch, and the
guards of `/v1/commit` cover only single keys.

| Option | Verdict |
|---|---|
| A session that holds a snapshot and validates its reads at the end | Needs state on one server, so a lost server loses the transaction. An agent's decision takes seconds, and the validation would fail for any write of a scanned range |
| The client repeats its reads with their rows, and the committer runs everything at once | Chosen. Any server takes any request, a write ID makes it safe to resend, and only a different answer is a conflict |

Neither was measured against the other.

## Details

- **The payload has a digest of the expected rows.** Parsed JSON can take a hundred times its text, and the committer would have to hold it. The receiver hashes each
  row, and sorts the hashes unless the statement has `ORDER BY`. A conflict therefore cannot name the row that differs, and returns the actual rows instead.
- **Integral floats equal integers,** because JavaScript sends `1.0` back as `1`. Otherwise such a client would get a conflict for ever.
- **Typed values are compared by value.** I first compared all strings as text. Python then sent the duration `P1DT2H` back as `P1DT7200S`, which never matched.
- **A read within a commit runs row by row.** The engine chose batches for every statement without a write. Batches read cached arrays of the snapshot, so they would
  have missed the earlier statements' writes and recorded no reads. The choice now depends on the transaction.
- **Constraints are checked after each statement.** Deferring them would let a script delete a node before its edges, but a later statement would then traverse a dangling edge.
- **A check counts as a guard,** identified by its text and parameters, so the committer answers competing clients in turn.
- **A transaction without a write is a read.** As a commit it would cost two puts and a version, and would need the write right.

## Measurements

From Python, with a development build on a busy machine and a directory in memory, on a table of 100,000 rows. Medians of 100 requests in two runs, and of 10 for the last two rows:

| Request | ms |
|---|--:|
| One update through `/v1/query` | 2.5 to 2.8 |
| The same as a transaction | 2.2 to 2.3 |
| A checked lookup and that update | 2.0 to 2.6 |
| 100 updates, with one text or with distinct texts | 6, 10 |
| 1,000 updates, likewise | 22, 58 |

A check that scans the table took 0.09 to 0.15 s. I expected false conflicts for ties in `ORDER BY`, sums of floats and `LIMIT` without an order, since the read can run in batches
and the check does not. Five such queries had none.
