# JavaScript rounds the keys that 0.2.0 generated

**Found by** a model tester of known issues. **Still open.**

**How it showed.** A client read an `_id` with `JSON.parse`, sent it back with `JSON.stringify`, and updated another row.

**Cause.** 0.2.0 generated consecutive keys near 2^62, where floats are 512 or 1,024 apart. The upgrade keeps stored keys.

**Why the server cannot fix it.** Take two rows with the keys 4611686018427388905 (A) and 4611686018427389000 (B). A rounding client that has read A
sends 4611686018427389000, and so does an exact client that has read B. Their earlier reads are equal requests too, and no state links a read to a
write. So every change of a response or a refusal affects both clients.

| Option, compared by reasoning | Why it fails |
|---|---|
| Refuse a key that is the shortest decimal of a float | An exact client could no longer name row B |
| Return such keys as strings | Every exact client gets another type for an `int64` column |
| Decide by `User-Agent` | It names the HTTP library and not the JSON parser. Exact JavaScript clients break, and other rounding clients are missed |
| Give the rows new keys in the upgrade | Keys that clients and earlier versions have stored would name no row |
| Give only rows such as B new keys | The same for B, and the rounded update then matches nothing, with no error |

**Workaround.** Return `toString(n._id)` and match with `toInteger($id)`, or create the rows again. New keys are below 2^53.

**Test.** `key_of_release_2_survives_a_json_parser_that_uses_floats` is expected to fail.
