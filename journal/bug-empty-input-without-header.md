# An empty input loads with `--no-header`

- **Found by:** A model tester of the clients.
- **Symptom:** `failed-producer | zograph load --no-header --mode replace T=-` emptied the table and exited with 0.
- **Cause:** Only the reading of a header refused an empty file.
- **Fix:** An empty input is refused unless its format is given, as for JSON Lines.
- **Cost:** An input that is meant to be empty needs `--format csv`.
- **Test:** `exact_values::an_empty_input_without_a_header_needs_its_format` in `zograph-formats`.
