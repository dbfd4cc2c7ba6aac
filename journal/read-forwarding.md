# Forwarding reads to the committer

This design has been replaced by [followers](followers.md).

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

A version that the committer would have to reconstruct is not forwarded.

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
store. So a reader of a busy branch waits for the successor. With faults on 16
machines the slowest read took 3.2 to 4.9 s. A server that follows the log has no such stall, which
is the reason to use `--no-read-forwarding`.

The committer also spends 0.3 to 0.5 cores and 135 MiB more.

## What failed

The first version fell back to a local read after a timeout, and then read locally for 20 s. On 16
machines, a run that began with cold servers on an idle branch did not finish within 80 s, and a server
had 11 failed forwards. The likely loop: 400 cold loads slowed the store, so the committer's cold reads
were slow, so the forwards timed out, which caused more cold loads. The same run on warm servers had a
read p99 of 64 ms. Now a reader falls back only while its own polls of the head are fast, and tries
the committer again after 3 s. The cold run then had a read p99 of 59 ms. Each is one run.

That timeout of 3 to 4 s per read failed too, whenever the first successor was replaced as well
([takeover.md](takeover.md#a-successor-with-an-empty-cache)). It now runs per committer, and only while that one answers no ping.

## Queries, log pages and recent versions

At first only reads with a small `limit` were forwarded. One other request per server and checkpoint interval is enough to
make all 400 fetch the whole log. The history checker's 48 clients, spread over 400 servers on 16 machines at 2,000 commits/s,
did that: the commit p99 was 12 s without any fault.

| Option | Outcome |
|---|---|
| Send expensive reads to a few followers that the committer appoints | Not built. A query may take 20 s, so the sender cannot tell a failed follower by a timeout, and 400 senders would fall back together |
| Decide by the query's plan | Not built. A one-hop query returns 1 row or a million, by its key |
| Run it on the committer with a limit on work, and locally if it exceeds that | Chosen. A refused query wastes about 2 ms, which is little beside its own cost |
| Let the committer reconstruct old versions | Not built. One reader of history would take a core and the link that commits need. It keeps 48 MiB of the states that it had anyway |

| Forwarded | Commit p99, one run each | Store traffic |
|---|--:|--:|
| Queries, log pages and recent versions too | 59 s; a second run stalled | Up to 460 MB/s, then 50 MB/s |
| Also reads with any `limit`, by the rows that they return; a load opens 32 connections, not 256 | **211 ms** | 15 to 95 MB/s |
| The same, and the checker without forks and compactions | 460 ms | 25 to 205 MB/s |

The first row failed because the checker asks for up to 10,000 rows and gets dozens, so all 400 servers still loaded the branch within
two seconds. Nobody had checked which requests were being forwarded. The two changes of the second row were not separated. In the last row the
checkpoints were probably rarer, so each read of an old version fetched more.

## What remains

A read of an old version loads the latest state to find its segment, and then that segment. Forks, merges, tags, times and expensive queries also
load the branch on the server that receives them.
