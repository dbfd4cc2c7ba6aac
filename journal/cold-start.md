# The first answer of a new process

## Problem

After 10 M commits of history, a new process's first answer had a p99 of 1.32 times a new database's, and
a p50 of 1.19 times. The limit is 1.2. Nobody had looked at the requests.

## What a start did

A trace of every store request in 60 starts on each database, under 100 commits/s. The commit "Add the
settings and the receiver-side evaluation of three experiments" has the tracing.

| Step, in sequence | Requests |
|---|---|
| 1, 2. Check the put conditions | A put; then a get and two conditional puts |
| 3. Does `main` exist? | The head |
| 4. Authenticate to the committer | The peer secret |
| 5. Confirm the latest version | The head, by the committer |
| 6. Load the branch | The checkpoint, and the log from the committer or the intents |
| 7. Read the schema | One small fragment |
| 8, 9, 10. Read the key | A manifest, an index and a block, in every run at once |

| Mean per start | New database | After 1.9 M commits |
|---|--:|--:|
| Longest chain of requests | 9.8 | 9.9 |
| Gets of fragments and manifests | 6.8 | 13.3 |
| Bytes of those | 208 KB | 299 KB |

I expected history to add a step, such as a larger checkpoint or a segment lookup. It adds none. It only
widens the last three, from about two runs to six, and the upper runs need fewer gets than the bottom one.

## The miss was the benchmark's

It measured 20 starts, so its p99 was the slowest of 20. With 400 starts on each database, the unchanged
code has ratios of at most 1.01 (the first row below). The benchmark now takes 400. One cause
of the earlier p50 is not ruled out: that run measured seconds after the history was written, on 8 cores,
perhaps beside its last merges.

## Removing round trips

Steps 3 to 7 only read, so they need not wait for the check. A starting process now reads the head at once.
If a committer is named, it loads the peer secret, because its first read is
[forwarded](read-forwarding.md). Otherwise it loads the branch and the schema. It still listens, and
writes, only after the check. That leaves six steps: the two of the check, the head and three for the key.

`zograph-bench cold-start --starts 400 --keys 3` on two databases of `--scale 0.01` in one emulator with the
`s3` profile, both at the same time. One has 10 M commits, and the other those of these runs, under 70,000.
The old and the new code alternated. The first run had six cores to itself, and the others shared 18 with
builds, which added 30 to 70 ms to every start. Figures are ms to the first answer.

| `main` | Code | New database p50 | p99 | After 10 M commits p50 | p99 | Worst ratio of p99 |
|---|---|---|---|---|---|--:|
| 100 commits/s | Before | 359, 399, 386 | 521, 597, 587 | 359, 402, 391 | 527, 585, 589 | 1.01 |
| 100 commits/s | **After** | 199, 241, 265 | 312, 377, 463 | 208, 242, 267 | 324, 393, 480 | 1.04 |
| Idle | Before | 352, 400, 419 | 497, 563, 602 | 361, 394, 422 | 497, 554, 648 | 1.08 |
| Idle | **After** | 280, 332, 330 | 413, 489, 558 | 275, 326, 338 | 395, 469, 560 | 1.00 |

The idle rows show the overlap by itself, about 75 ms. The busy rows include forwarding, which was not
measured alone. The p99 of the later cold keys is within 1.16 times, and of the commits within 1.06.
The median forwarded cold key is not within 1.2 in the first run, 41 ms against 32. The likely cause is
that the commits made the table of references larger, so that the committer's cache holds less of it.

Every run on the new database was verified. Replaying the long log takes 12 minutes, so there one further run
was verified, which covers the writes of all the others but not their reads.

On `one-write-per-second` the check itself took over 2 s, because it wrote one key three times. Each condition
now has its own object, which costs one more put per start. First answers, 100 starts a run, with forwarding:

| Profile | Before, p50 | p99 | After, p50 | p99 |
|---|---|---|---|---|
| `s3-express` | 88, 82, 85 | 150, 101, 109 | 53, 51, 52 | 71, 72, 81 |
| `one-write-per-second` | 2,839, 2,845 | 3,501, 3,314 | 1,473, 1,434, 1,445 | 1,984, 1,811, 1,910 |

## Not built

| Option | Why not |
|---|---|
| Answer reads before the check has ended | It would save up to 130 ms more, but a server on an unsafe store would report ready and then exit |
| Test the conditions on an existing object, in one round trip | A store that ignores them would overwrite that object |
| Skip the second read of the head | The first began before the request arrived, so the answer could be stale |
| Manifests inside the checkpoint | One get less for a table's first key, but 7 KB for each large tree at 1% of the full size, in every checkpoint |
