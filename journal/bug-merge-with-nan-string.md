# `MERGE` with the string "NaN" created a row on every run

**Found by** a model tester of clients.

**How it showed.** A client sent a returned NaN back as a parameter, in its JSON form. Three runs of `MERGE (:Score {value: $value})` created three nodes.

**Cause.** `MERGE` refused NaN before the value was converted to its column's type, so the string passed.

**Fix.** It also checks the converted value, and the elements of a list.

**Test.** `merge_refuses_a_string_that_its_column_converts_to_nan`.
