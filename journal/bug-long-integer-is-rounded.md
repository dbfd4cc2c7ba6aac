# An integer beyond 64 bits is rounded

- **Found by:** A model tester of values.
- **Symptom:** 2^64 + 1 was stored as 2^64 in a `float64` column, through commits, parameters, JSON Lines and CSV lists. A CSV field was rounded from 39 digits on.
- **Cause:** `serde_json` passes such a literal on as a float, and the CSV parser tried only `i128`.
- **Fix:** `check_json_integers` looks at the text of a request or a line, and one function decides for any length whether a float equals an integer. Ignored columns are not checked.
- **Cost:** A scan that skips most bytes unless the text has 19 consecutive digits. A float that a writer prints as an integer with padded zeros, as JavaScript does below 1e21, is refused unless it is exact, as it already was in CSV.
- **Test:** `exact_values::an_integer_that_no_float_equals_is_refused_at_any_length`, and `loads::an_integer_beyond_64_bits_is_stored_exactly_or_refused` in `zograph-cli`.
