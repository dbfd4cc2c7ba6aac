# Python sent an iterator of expected rows as no rows

**Found by** a model tester of the clients.

**How it showed.** With a generator as `expected_rows`, a transaction committed exactly if the guarded rows had disappeared.

**Cause.** The fix for [nanoseconds](bug-python-rounds-expected-rows.md) read the rows twice. Before it, an iterator raised `TypeError`.

**Fix.** The rows, and each row that is an iterator, are listed once.

**Test.** `test_expected_rows_may_be_iterators`.
