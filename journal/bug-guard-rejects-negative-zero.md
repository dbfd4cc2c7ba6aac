# `equals: 0` failed for a stored `-0.0`

**Found by** a model tester of the clients.

**How it showed.** The guard was a `conflict` for ever. JavaScript writes the `-0.0` that it has read as `0`.

**Cause.** The guard compared the bits of floats. Keys, `less_than`, `expected_rows` and queries compare their values.

**Fix.** `equals` does so too, also in lists. NaN still equals NaN, and the stored sign is kept.

**Cost.** None.

**Test.** `zero_equals_a_stored_negative_zero`.
