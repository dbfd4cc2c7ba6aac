# Comparisons across types, and temporal values

## Problem

JSON holds dates, timestamps and bytes as strings. The binder converted a string only beside `variable.column` with
known tables, and kept a string that did not convert. Everywhere else openCypher's rule applied, null, and a filter
returned no rows: through `nodes()`, `startNode()`, `CASE` or a variable, and for `timestamp_column >= '2024-01-01'`.

## Options

Compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Infer more static types | `reduce`, maps and parameters have none, so some route always remains |
| Refuse every string | Breaks `n.day = $day`, which the manual describes |
| Convert at run time, always | `MATCH (n {id: 'a.py'})` and `n[key] = 'x'` fail once any table has a date there. An index on strings cannot find those that equal a date, so results would depend on the plan |
| **Convert at run time, with two static facts about each operand** | Whether it is a string column, and whether its type differs between tables. Key ranges call the same code |

## Temporal values

`datetime()` could have been the column type, an instant in UTC. But then `datetime('2024-01-01T23:00-05:00').day` is 2
where Neo4j gives 1, silently. So a value keeps its zone, and is a plain timestamp whenever that loses nothing.
`jiff::Zoned` ends a day before the columns do, and `9999-12-31` is a common sentinel, so the value is a civil time with
an offset. `jiff::Span` has one sign for all units, which `P1M-14D` does not fit.

The time zone database is bundled: otherwise the answer would depend on the host that a request reaches. With
Debian's database, one scenario of the conformance kit had another offset for Stockholm in 1818. In openCypher
`<` on durations is null, which is the empty result again; it is answered when no length of a month changes it.

The conformance kit went from 2,314 to 2,511 passed scenarios of 2,934. `time`, `localtime` and `localdatetime`
(about 300 scenarios) were left out: no column holds them.

## The exact rules

These rules hold for `=`, `<>`, `<`, `<=`, `>`, `>=`, `IN`, a simple `CASE`, `nullIf` and the properties of a pattern, also
within lists and maps, wherever the values come from. Other values of different types are unequal, and their order is null.

| One operand | The other | Result |
|---|---|---|
| Date or timestamp | String | The string is parsed: `2024-01-31`, or that with a time. Without an offset or zone, it is in UTC |
| Date | Timestamp | The date is its midnight in UTC, but a typed parameter must have the type of its column. For a whole day, write `date(n.time) = '2024-01-31'`, or a range, which an index serves |
| Duration, bytes | String | The string is parsed as ISO 8601 or Base64 |
| Number | `'NaN'`, `'Infinity'`, `'-Infinity'` | The string is that float |
| Date, timestamp, duration | Number | An error |
| Date, timestamp, duration, bytes | A `STRING` column | An error, unless the first is a column too. Use `toString()` |

A string that does not parse is an error, and so is `STARTS WITH`, `ENDS WITH`, `CONTAINS` or `=~` on one of these types.
A property may also have another type among the variable's tables, or a computed name, as in `n[key]`. Then the rows that do not compare
do not match, with two exceptions that are still errors: `<`, `<=`, `>` or `>=` with a string that does not parse, and any comparison of a
date or timestamp with an invalid string in the form of one, such as `2024-13-01`.

### Dates, timestamps and durations

```cypher
MATCH (c:Commit) WHERE c.time >= datetime() - duration({days: 7})
RETURN date(c.time) AS day, count(*) ORDER BY day
```

| Expression | Value |
|---|---|
| `date()`, `datetime()` | The start of the statement, on the server's clock, in UTC. `timestamp()` is that time as an integer of milliseconds since 1970 |
| `date('2024-01-31')`, `datetime('2024-01-31T12:00+01:00')` | From ISO 8601, also as `2024-01`, `2024-W05-3`, `2024-031`, or with a zone such as `[Europe/Paris]`; or from another date or timestamp |
| `date({year: 2024, month: 1})`, `datetime({...})` | From `year` and `month`, `day`; `week`, `dayOfWeek`; `quarter`, `dayOfQuarter`; or `ordinalDay`. Then `hour` to `nanosecond`, and `timezone`. `date`, `time` or `datetime` gives the other fields |
| `datetime({epochMillis: n})` | Also `epochSeconds`, `datetime.fromEpoch(seconds, nanoseconds)` and `datetime.fromEpochMillis(n)` |
| `timestamp(x)` | `datetime(x)` in UTC |
| `date.truncate('month', t)`, `datetime.truncate('hour', t)` | The start of a `millennium`, `century`, `decade`, `year`, `weekYear`, `quarter`, `month`, `week`, `day`, or `hour` to `microsecond` |
| `duration('P1DT12H')`, `duration({days: 1.5})` | From ISO 8601, or from `years`, `quarters`, `months`, `weeks`, `days`, and `hours` to `nanoseconds` |
| `duration.between(a, b)` | Months, days and time from `a` to `b`. `inMonths`, `inDays` and `inSeconds` give one of them |
| `t + d`, `t - d` | Adds the months and days in the calendar of `t`'s zone, then the time. A date ignores time below a day |
| `a - b` | The days between two dates, or the time between two timestamps |
| `d + d`, `d - d`, `d * 2`, `d / 2`, `-d`, `sum`, `avg` | Durations, by component |

| Type | Fields |
|---|---|
| Date, timestamp | `year`, `quarter`, `month`, `week`, `weekYear`, `day`, `ordinalDay`, `dayOfQuarter`, `dayOfWeek` (Monday is 1) |
| Timestamp | `hour`, `minute`, `second`, `millisecond`, `microsecond`, `nanosecond`, `epochSeconds`, `epochMillis`, `timezone`, `offset`, `offsetMinutes`, `offsetSeconds` |
| Duration | A component in whole units: `years`, `quarters`, `months`; `weeks`, `days`; `hours` to `nanoseconds`. Remainders such as `monthsOfYear`, `minutesOfHour` and `millisecondsOfSecond` |

- A result of `datetime()` keeps its zone and nanoseconds, and compares by instant. Its JSON form is RFC 3339 with its
  offset. A `TIMESTAMP` column stores it in UTC, and refuses digits below a microsecond. Years run from 0000 to 9999.
- A duration is ISO 8601 in JSON, and has no column type. Durations are equal if their months, days and time are.
  `<` and `>` count a day as 24 hours, and are an error if the length of a month would decide.
- Time zones come from the IANA database that is built into the binary.
