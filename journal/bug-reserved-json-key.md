# A map with the private key of serde_json became another value

- **Found by:** a model tester of statements.
- **Symptom:** `{"$serde_json::private::RawValue": "12"}` became 12, and other text made a committed write answer
  `outcome_unknown`.
- **Cause:** `serde_json::Value` treats that key specially under the feature `raw_value`, which axum enables.
- **Fix:** Parameters and results have their own decoder, `zograph_commit::json`.
- **Cost:** None.
- **Test:** `no_key_of_a_map_has_a_special_meaning` in `crates/zograph/tests/database/queries/parameter_memory.rs`.
