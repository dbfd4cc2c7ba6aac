# Row rights and audit logs

## Problem

`--write` on a branch allowed everything on it. A bot that had to merge one note into `main` could also drop a table, move
a tag or restore version 1, and nothing recorded who had changed a tag, the retention or a token.

## Where the check runs

| Option | Result |
|---|---|
| Inspect each request on the receiving server | Rejected. The tables that `DETACH`, an owner's deletion, `--prune` or a merge changes depend on the data at commit time, and each new kind of write would start out unchecked |
| Check the table list of the log entry | Rejected. Each kind of write computes that list itself, so an omission there would grant a right |
| Let the committer look up the token | Rejected. An embedded process can be the committer, and has no token cache |
| Check the trees that the evaluated transaction writes | Chosen. An unknown tree is refused, so a new kind of write fails closed |

The rights are a prefix of the payload, not a field of `Write`. The payload already takes every route (peer, store, job, resend),
the digest is computed before the prefix is added, and a committer that does not know the prefix refuses the write.
An unrestricted write has the same bytes as before, and the committer compares one more byte.

The schema is compared, not the catalog's keys: a load can add to `dropped_column_ids`, and a merge can unify identities,
without any change that a user sees.

One guess was wrong: that the result of a restore always replaces the catalog, and so would be refused too. A test showed that it keeps
unchanged trees, which makes it look like a load in `replace` mode. So a restore is refused by its kind.

## Adopting merges

An adoption replaces every tree of the target, so its result does not say which rows changed, and finding out would be a diff
on the committer. The check therefore refuses every adoption, and a restricted merge copies its rows, as each merge into
`main` does. It costs the source's changes instead of the smaller side's.

## Measurements

`zograph dev` with three servers and no store latency, in a development build on two shared cores, through the Python client.

Alternating single-row commits of an unrestricted and a restricted token, 300 of each in a round, had medians of 1.0 to 2.7 ms. Over 21 rounds,
the restricted median was at most 0.05 ms higher with 3 tables, and at most 0.10 ms higher with 493, since the check visits every table.

| Write of 1,000,000 rows, three runs | Allowed | Refused |
|---|--:|--:|
| Load, with its upload | 0.79 to 0.99 s | 0.18 to 0.32 s |
| Merge | 1.7 to 3.0 s | 0.24 to 0.37 s |
| `CREATE INDEX` | | 0.014 to 0.017 s |
| Update, checked once the job has prepared its runs | 4.5 to 5.0 s | 4.1 to 4.9 s |
| Update, checked at each constraint step and before each run | 4.2 to 5.3 s | 0.75 to 1.04 s |
| Update, checked whenever the job writes another tree (chosen) | 4.1 to 5.1 s | 0.33 to 0.43 s |

The second way failed its test: an update of nodes without owners has no constraint steps, so it ran until its buffer was full.

## Endpoints without a commit

| Endpoint | Possible harm | Decision |
|---|---|---|
| Job cancellation, and write status with `cancel` | Aborts another client's load | A restricted client's job records its owner. That is a row of the settings, since heads have little room and stored statuses are postcard |
| Uploads | Deletes another client's parts | A restricted client's prefix includes its name |
| Pins | Releases another client's pin, or keeps data for 100 years | Refused |
| Write status | Fences an ID that another client is about to use | Allowed. An unused ID has no owner, and a commit could take it just as well. Write IDs for each token would end that, but a resend under a rotated token would then commit twice |

## Audit logs

A tag change takes no version, so it cannot be an entry of the commit log. Its audit row is written by the same record.

For tokens, a row in `main` would be a second write after the swap of `access/tokens`, and a crash between the two would
lose the entry or invent one. So the entry is in that object. Every server reads it every 2 s, so it keeps at most 100,
and older ones move to pages named by their content.
