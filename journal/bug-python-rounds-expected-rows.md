# Python's typed rows conflicted with themselves

**Found by** a model tester of the clients.

**How it showed.** A transaction whose `expected_rows` were the typed result of `avg(r.ended - r.started)` failed with `conflict` on an idle branch.

**Cause.** Python's types have microseconds, and the result had nanoseconds.

**Fix.** Such a row is of a subclass of `list` that keeps its JSON values, which `expected_rows` send while the row is unchanged.

**Failed attempt.** Subclasses of `timedelta` and `datetime` made `to_arrow` refuse a column as mixed, as a model tester found.

**Alternatives.** Returning text would break programs that compute with the value. Comparing microseconds on the server would let a guard miss a change.

**Cost.** A typed result with times is searched for nanoseconds, and copied if it has any.

**Test.** `test_expected_rows_keep_the_nanoseconds_that_python_lacks`.
