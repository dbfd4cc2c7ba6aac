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
