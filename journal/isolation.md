# Isolating requests in the committer

## Problem

With 100 small commits a second, one ordinary neighbour raised their p99 from 0.2 s to between 1 and 11 s: a few large commits,
a queue with tombstones, a contended claim query, or one write query that scans. The committer had 15 overload mechanisms, each
added for one measured collapse ([overload.md](overload.md)), and three of the neighbours were harmful only through them. Three
principles were missing:

1. **Cost was declared, not measured.** A request counted as cheap if its payload was small and it had returned few rows. A query of
   80 bytes can scan three million tombstones, and the sequencer repeated that scan itself.
2. **Symptoms stood in for capacity.** Senders inferred an overload from any `throttled` reply and from any slow answer.
3. **A loser stopped everybody.** A request that kept losing ran alone, for at most 1 s, so a scan of a busy table never committed.

The changes below were built together, and only the result was measured. Their gains are not separated.

## Where an evaluation runs

Every evaluation has a meter that counts entries, tombstones and bytes. It starts on the committer's threads. At 1,024 units, about
a millisecond, every read becomes pending, and the same future continues on the evaluation threads.

| Option | Verdict |
|---|---|
| Yield often on one pool | Not built. Decoding, sorting and encoding do not yield, and one missed loop would starve the publisher again |
| Evaluate on the receiving server | Not built. That server would have to follow the log, which does not scale to hundreds ([read-forwarding.md](read-forwarding.md)) |
| Classify by the time of a poll | Only at a quarter of the rate, and only for an unfinished evaluation. A preempted increment of a hot row would count as heavy and reserve that row, and time is zero in the simulator |
| A lower priority for the evaluation threads | Not built. It does nothing under a container's CPU quota, and starves large commits beside other processes |

A first draft let only the read that crossed the limit yield. `run_concurrently` then just started the next 511, so a slice ends
for all reads at once. The prefetch pass shares the meter, or each yield would look like a cold read and start it.

## Validation

The sequencer compared reads with the memtables only, so a checkpoint invalidated every evaluation that outlasted it, and so did any
job that opened or closed. A heavy evaluation now checks its own reads against all layers, with a scan of the changes since its base,
and hands the sequencer only the last few commits. Keeping the flushed memtables instead would cost 250 MB for a query of 5 s at
10,000 commits a second (computed).

A merge of the write-ID index raises its purged version, which made such a check fail although no write ID is ever deleted. It showed
as queries of 3 s that took up to 7 s; that this was their cause is likely, and was not confirmed. That tree is now exempt.

## Reservations

A request that loses, and cannot be repeated within a light slice, reserves what it read. Only later records that would change those
keys wait. A request waits only for earlier ones, so there is no deadlock and no starvation. Waiters are not evaluated again until
their turn, so 32 consumers of a queue cost about three evaluations per commit. A claim query reads a longer range each
time; if it loses despite its reservation, and not to an earlier request, it reserves that tree whole. Light waiters go before heavy
ones ([overload.md](overload.md#files-that-conflict)).

The price is that writers of a scanned table wait for the second evaluation, up to its limit of 5 s.

## Large results

A commit that produces over 4 MiB writes runs first, and its record refers to them. That needs no new format, and followers do not
apply its rows. A lower threshold would turn a stream of file-sized commits into hundreds of runs a second. A blob of rows with a
prebuilt memtable was the alternative; every reader of the log would have had to fetch it.

## Credits

The committer knows its capacity: what it sequences in 400 ms, plus what only waits for the store. It returns each sender's share
with every reply, separately for small and large payloads. A sender beyond its credit asks, which takes a network round trip rather
than a commit's latency, and refuses only if the committer has no more. This replaced the sender's growing windows, its probe, its
limit on late requests, its retry pacer, the committer's shares per author, its byte limit, the permits for large evaluations, and the
slow start.

Writes that wait for credit have not left their process. So after a takeover they can still be refused, and the successor receives only
what it grants. Three mistakes were caught by the existing overload tests, on virtual time:

| Mistake | Symptom | Fix |
|---|---|---|
| The store route needed no credit | After a failure, 16,000 writes had unknown outcomes, and the slowest took 7.0 s | It starts with 64 units, and opens once a reply has come through it |
| A light client could exceed the credit by a margin | 8 of its 30 writes were refused when the credit had just fallen below the writes in flight | Its reserve counts only light clients' writes |
| The fair share was computed from twice the demands | Found by reading, while looking for the previous one | A limited sender counts as unbounded, any other with its peak |

## Memory

One budget of 576 MiB covers the read sets, the writes and the unpublished records of all branches of a process; evaluations of over
256 KiB leave 128 MiB of it. An evaluation that cannot grow fails and frees its share, so one of several always finishes. At first
such a refusal waited for a swap like any other, so during a store outage 700 of 700 writes ended as unknown. It rests on no state, and
is now answered at once.

## Result

One run each, four servers, on a machine with a load average of 50 on 32 cores, where the undisturbed p99 was 237 ms.

| Neighbour | p99 before | After |
|---|--:|--:|
| 32 consumers of a queue, 1 M tombstones (before: 3 M) | 9 s | 198 ms |
| 32 clients that claim jobs | 3.1 s | 236 ms |
| A write query that scans a busy table | 1.0 s, and 0 of 5 committed | 218 ms, and 5 of 5 |
| A write query of 3 s | 1.1 s | 218 ms |
| 4 clients with 100,000 upserts, 1 thread | 2.1 to 11 s, with takeovers | 283 ms |
| The same, 2 threads | | 1.2 s: the HTTP layer, not yet changed then, refused 79 small writes for the memory of the large bodies |
