# An invalid date matched nothing against a property with several types

- **Found by:** the developers, who listed it in the manual, and a model tester of statements.
- **Symptom:** `c[$name] >= '2024-13-01'` returned no rows.
- **Cause:** A string may be meant for the property's other type, so every failed conversion was ignored.
- **Fix:** It is an error for `<`, `<=`, `>` and `>=`, and for an equality if the string has the form of a date. Any other string
  is still unequal to every date.
- **Cost:** `n.id > 'a'` over a string and a date column now needs a label.
- **Test:** `an_invalid_date_is_an_error_against_a_property_with_several_types` in `crates/zograph-query/tests/query/refusals.rs`.
