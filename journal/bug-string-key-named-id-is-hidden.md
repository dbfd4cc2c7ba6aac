# A natural key `_id STRING` was missing from a row's properties

**Found by** a model tester of queries.

**How it showed.** `keys()`, `properties()` and `n {.*}` omitted it, so `DISTINCT` fused rows and `SET copy += n` lost the key.

**Cause.** The query catalog had its own test for a generated key, which ignored the type.

**Fix.** It uses `TableSchema::find_generated_column`.

**Cost.** None.

**Test.** `only_a_generated_key_is_omitted_from_the_properties`.
