# Python stored dates and decimals as text

**Found by** a model tester of the clients.

**How it showed.** `load` of dictionaries and `commit` stored a date, a datetime, a `Decimal` or a `timedelta` in a `string` column. `get_row` with
`b"hi"` returned the row with the string key `aGk=`.

**Cause.** Only bytes and non-finite floats had a typed form, and Python used it only in commits and loads.

**Fix.** The server also reads `$date` and `$timestamp`, and refuses any other `$` form by its name. Python sends the typed forms in commits, loads,
reads, row histories and resolutions, and so do the Rust client and a forwarding server.

**Cost.** Rows with dates are visited in Python, as those with bytes are; not measured. They need a server of this release. A repeated load with such
values uploads three forms.

**Test.** `test_string_column_refuses_value`, `test_value_without_a_column_type_is_not_stored_as_text`,
`test_write_of_times_in_their_plain_form_replays`, `a_command_sends_typed_values_and_repeated_columns_as_they_are`.
