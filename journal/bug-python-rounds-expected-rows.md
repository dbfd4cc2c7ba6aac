# Python's typed rows conflicted with themselves

**Found by** a model tester of the clients.

**How it showed.** A transaction whose `expected_rows` were the typed result of `avg(r.ended - r.started)` failed with `conflict` on an idle branch.

**Cause.** Python's types have microseconds, and the result had nanoseconds.

**Fix.** Such a value is of a subclass that keeps its exact text, which only `expected_rows` send.

**Alternatives.** Returning text would break programs that compute with the value. Comparing microseconds on the server would let a guard miss a change.

**Cost.** None.

**Test.** `test_expected_rows_keep_the_nanoseconds_that_python_lacks`.
