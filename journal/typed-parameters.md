# Types of query parameters

## Problem

JSON holds bytes, dates, timestamps and non-finite floats as strings. A commit names the column, which says what a
string means, and the Python client can check it against the schema. A query parameter names no column. So
`SET n.text = $value` stored `b"hi"` as `aGk=`, `1 < $limit` was null for an infinity, and Rust's `with_parameter` turned a NaN
into null. Requests of 0.1.0 had to keep their meaning, and their digests, on which replays depend.

## Options

| Option | Verdict |
|---|---|
| Tagged values in `parameters`, such as `{"$bytes": "aGk="}` | Changes the meaning of a map that is valid today. Behind a flag it still needs escaping, in every client |
| The client rewrites `$value` to `bytes($value)` | Needs a parser in each client, and cannot reach into a list of maps |
| One type name for each parameter | Cannot describe `UNWIND $rows`, the main use |
| **A second value of the same shape, `parameter_types`** | No escaping. One object describes a whole list of maps. The same form describes a result |

A write with types has its own payload variant, so all others keep their bytes. Results stay as documented, and
`typed_results` adds the types beside them.

## Comparisons

With types alone, a Python `date` that had matched its ISO text in a `string` column would silently match nothing. The
binder therefore records which columns each parameter is compared with, and execution refuses a typed value of another
type. A value that reaches the comparison through a variable is not checked, and compares as openCypher says.

A string without a type is still converted for the column that it is compared with. That ran once for each row; extending it to
`float64` columns would have slowed every scan with a numeric bound, so a parameter is now converted once for each execution.
