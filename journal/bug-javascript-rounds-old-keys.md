# JavaScript rounds the keys that 0.2.0 generated

**Found by** a model tester of known issues.

**How it showed.** A client read an `_id` with `JSON.parse`, sent it back with `JSON.stringify`, and updated another row.

**Cause.** 0.2.0 generated consecutive keys near 2^62, where floats are 512 or 1,024 apart. The upgrade keeps stored keys.

**Fix.** The server refuses a request if its `User-Agent` names a JavaScript runtime or library, it has an integer above 2^53 in the form that
JavaScript writes, and another generated key of the branch rounds to that integer. A number in any other form shows an exact writer, and exempts the
request. Other clients, and integers that are near no key, are unaffected.

**Failed attempt.** The first version read digits in every string, and scanned edges only if the first page had an old key. A model tester had a
write ID refused, and changed the wrong edge behind 1,100 new ones. The second scanned the edges for any mention of `_id`, so a write of a time
in nanoseconds took 15 s. The third skipped that scan for every `toInteger` and `toString`, also of the rounded number; the fourth for neither if the argument was a variable. The fifth skipped it beside any string of digits, unless it saw the number converted, and so missed one that `UNWIND` had bound to another name.
The sixth followed such names, and missed later elements of a list, nested fields, nested comments and escaped backticks. Now the scan is skipped only if the argument of `toInteger` names a field that holds text.

**What remains.** Only the latest version and 256 integers of a request are examined, and no edges behind 65,536 with new keys. Edges are not examined for a computed property name, or if the statement turns the number into text without `toString`, or if one list or name holds both text and such a number.
A rounding client with another `User-Agent` or none, or behind MCP, is not recognized. Take two rows with the keys
4611686018427388905 (A) and 4611686018427389000 (B). Such a client that has read A sends the same bytes as an exact client that has read B, so every
rule affects both.

| Option, compared by reasoning | Why it fails |
|---|---|
| Refuse such a key from every client | No exact client could name row B |
| Return such keys as strings | Every exact client gets another type for an `int64` column |
| Give the rows new keys in the upgrade | Keys that clients and earlier versions have stored would name no row |

**Cost.** Such a request reads up to 2,048 rows of each node table with generated keys. If it uses the `_id` of an edge as a number, it also scans each such edge table. A JavaScript client that parses exactly must send its own `User-Agent` to name the one key in several hundred that
has the rounded form.

**Test.** `javascript_client_cannot_name_another_row_with_a_rounded_key`. `key_of_release_2_survives_a_json_parser_that_uses_floats` is expected to
fail.
