# Forwarding reads to the committer

## Problem

A process that answers a read needs the branch's memtables, so it fetches and applies the whole log,
and it fills a cache of its own. With 400 servers and 2,000 reads a second, each server applied 20
commits for every read that it answered, and read the same popular blocks as the other 399.

On 16 machines this saturated the link of the store: `day --scale 0.1` timed out before it measured
anything. On one machine, 400 servers at about 150 MB each did not fit beside 960 M rows.

## Options

| Option | Outcome |
|---|---|
| Every reader follows the log | The first design. It stays, for frequent readers and behind `--no-read-forwarding` |
| Ask the committer for single keys and ranges | Not built. Every read would need three exchanges (head, schema, rows), and each server would still fetch its own blocks |
| Send the whole read to one of a few followers | Not built. It needs a list of followers, and the head names only the committer |
| Send the whole read to the committer | Chosen. The committer has the log and the newest blocks anyway, and it already confirms the head for every reader |

A server keeps a balance: 4 records for each read, minus the records that the log has grown by. It
follows the log once the balance reaches 2,048, and forwards again at −2,048. So a server with many
reads serves them itself, and read throughput still grows with the number of servers. The committer
also limits forwarded reads to 4,000 a second, and a sender that it turns away follows the log for 20 s.

Queries are not forwarded, because nothing bounds their cost before they run. Nor are reads of a version
that the committer would have to reconstruct.

## Measured

200 servers on one 8-core machine, 9.6 M rows, 100 commits/s, 2,000 reads/s (rows and pages of 100
edges), 20 s. On `s3`, three alternating runs of each; otherwise one.

| Profile | Forwarding | Read p50, p99 (ms) | Commit p99 (ms) | Gets per commit | KB read per commit | Cores, all servers | Median server (MiB) | Committer (cores) |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `s3` | On | 23-25, 45-48 | 186-201 | 2.7-2.8 | 8 | 1.8-2.3 | 30 | 0.8-0.9 |
| `s3` | Off | 43-59, 112-140 | 191-229 | 14-15 | 217-224 | 4.8-5.6 | 63 | 0.5 |
| `s3-express` | On | 7, 14 | 42 | 8.2 | 18 | 2.2 | 30 | 1.1 |
| `s3-express` | Off | 21, 47 | 66 | 17 | 216 | 5.4 | 64 | 0.6 |
| `one-write-per-second` | On | 54, 98 | 1,722 | 3.5 | 11 | 2.1 | 32 | 0.7 |
| `one-write-per-second` | Off | 110, 324 | 1,623 | 16 | 227 | 4.5 | 63 | 0.3 |

## What it costs

**Reads wait for a takeover.** If 400 servers fell back to the store when the committer fails, they
would fetch a checkpoint and up to 128 intents each, about 50,000 gets, while the takeover needs the
store. So a reader of a busy branch waits for the successor, for 3 to 4 s at most. With faults on 16
machines the longest stall of reads was 1.6 s. A server that follows the log has no such stall, which
is the reason to use `--no-read-forwarding`.

The committer also spends 0.3 to 0.5 cores and 135 MiB more.

## What failed

The first version fell back to a local read after a timeout, and then read locally for 20 s. On 16
machines, a run that began with cold servers on an idle branch did not finish within 80 s, and a server
had 11 failed forwards. The likely loop: 400 cold loads slowed the store, so the committer's cold reads
were slow, so the forwards timed out, which caused more cold loads. The same run on warm servers had a
read p99 of 64 ms. Now a reader falls back only while its own polls of the head are fast, and tries
the committer again after 3 s. The cold run then had a read p99 of 59 ms. Each is one run.

## What remains

Old versions, log pages, queries, forks and merges still load the branch on the server that receives
them, which costs up to one checkpoint interval of log: about 4 MB at 2,000 commits/s. With the history
checker's 48 clients spread over 400 servers at that rate, the store delivered 172 KB per commit, which
saturated its tunnel. Every write committed, with a p99 of 12 s.
