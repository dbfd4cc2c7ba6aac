# The path of a warm read

## Problem

The target for a warm point read or 100-edge page at a stated version is 20,000 a second per core,
so 50 µs, with a p99 of 2 ms. A page took 220 µs. Point reads had the throughput, but their p99 was
11 ms at 22,000 a second.

A [second pass](#second-pass) added a [response cache](response-cache.md), which halves the time of a repeated page.

**Result of the first pass: pages take about 37% less CPU time and still miss the target**, at about 12,000 a second.
Point reads at 20,000 a second had a p99 of 0.54 ms in the last three runs, and missed 2 ms in 7 of
the 12 before them.

## Method

`zograph-bench reads --stated-version --servers 1 --server-threads 1 --commit-rate 0`, release
profile, every answer checked. Figures are the server's CPU time per read, kernel included, over
three alternating runs of 2.5 to 5 s. The server had a core to itself, but the 32-core AMD EPYC
virtual machine had a load average of 30 to 70 from builds, which adds a quarter or more to every
figure and decides most p99s. The time per read falls as the rate rises, because wake-ups and system
calls are shared, so only figures at one rate are comparable.

## Roofline

A page is a request of 250 bytes and a response of 20,100. Over HTTP/1.1 it takes three system
calls: `epoll_wait`, `recvfrom` and one `writev`. Over HTTP/2, the `h2` crate writes and flushes each
16 KiB frame separately.

| Part of a page over HTTP/1.1, after the changes | µs |
|---|--:|
| A point read: socket, hyper, axum, admission, request parsing, snapshot, schema, one lookup | 34 |
| Left for 100 rows and 20 KB more through the socket | 16 |
| What these take: 81 in total, less the point read | 47 |

Copying 20 KB takes about 1 µs, so memory bandwidth is no limit. The limit is the fixed cost: the
kernel alone has 29% of the profile, about 23 µs, since on loopback the sender also runs the
receiver's TCP stack and wakes it. The rest of the profile is decoding and JSON (19%), finding and
merging the rows (19% with `memcmp`), the allocator (10%), `memmove` (6%) and the HTTP stack (9%).
Even with free decoding and JSON, a page would take 65 µs on this machine.

## Options

Pages over HTTP/2, in µs. Each of rows 2 to 5 was switched on by itself in one binary.

| # | Change | Reads/s | Before | After | Kept |
|---|---|--:|--:|--:|---|
| 1 | JSON written from borrowed values; the scan lends its rows instead of copying them | 3,500 | 207 to 228 | 172 to 181 | Yes |
| 2 | Strings without escapes are copied after a 16-byte-wide check, instead of by serde_json | 7,000 | 137 to 148 | 123 to 132 | Yes |
| 3 | An endpoint that repeats the previous row's is copied from the output | 7,000 | 137 to 148 | 128 to 133 | Yes |
| 4 | The buffer grows eightfold up to 32 KiB | 7,000 | 137 to 148 | 130 to 137 | Yes |
| 5 | One `write` for all HTTP/2 frames that are ready | 7,000 | 137 to 148 | 130 to 135 | No |
| | 2 to 4 together | 7,000 | 137 to 148 | 120 to 126 | |
| | 5 on top of them | 7,000 | 120 to 126 | 106 to 123 | |
| 6 | A visitor instead of a value enum; size counted per page; the merge's row inlined | 7,000 | 114 to 122 | 108 to 116 | Yes |
| | All that were kept | 3,500 | 186 to 206 | 122 to 142 | |
| | The same over HTTP/1.1 | 3,500 | 172 to 194 | 113 to 114 | |

The baseline of rows 2 to 5 saturated its core, which flatters it. The three parts of row 6 were not
measured separately.

- **1.** The guess was that allocation dominated, and that this alone would halve the time. It saved
  a fifth. There is still one decoder: `decode_row` and the JSON page are two visitors of
  `visit_row`, and every read of the embedded tests compares both forms byte for byte.
- **2.** It made a SIMD JSON library unnecessary, so none was tried: the check is safe code that the
  compiler vectorizes, and serde_json still writes every string that has an escape.
- **5.** `h2` flushes after every data frame, so a buffer helps only if its `poll_flush` reports
  success, wakes the task and writes at the next poll. That breaks the contract of `AsyncWrite` and
  depends on `h2`'s internals, for 7% of a page over HTTP/2 and nothing for a point read.
- **6.** `perf annotate` showed over 40% of the row writer in loads that waited for narrower stores:
  a `Result` of a nested enum was moved through the stack for every value.

Point reads at 15,000 a second, which none of the above changes (48 to 56 before, 51 to 52 after):

| Change | Point, µs | Page at 7,000/s, µs | Kept |
|---|--:|--:|---|
| None: mimalloc, HTTP/2 | 51 to 52 | 123 to 126 | |
| glibc's allocator | 48 to 50 | 120 to 132 | No |
| jemalloc 5.3, preloaded | 47 to 49 | 115 to 134 | No |
| tcmalloc, preloaded | 42 to 49 | Not run | No |
| Boxing the 4 KiB future of a request, which hyper and tokio move | 41 to 51, against 45 to 49 | Within row 6 | No |
| The client uses HTTP/1.1 | 40 to 45 | 99 to 108 | `--http1` |

mimalloc has 8% of the profile, nearly all in one cache miss on its free list, so a LIFO thread cache
looked promising. The other allocators gain 4 to 10% on point reads and nothing on pages, which does
not justify changing the allocator of loads and commits. The project's own middleware (admission,
authentication, metrics) has 1.7% of a point read and axum 1.9%, so they were left alone.

Fat LTO with one code generation unit took point reads from 31 to 34 µs to 29 to 32, and pages at
9,000 a second from 79 to 85 µs to 73 to 81, over HTTP/1.1. The ranges overlap, and the build is
slower, so the release profile is unchanged.

A cache of whole responses was not built in this pass. It would pass this benchmark, which repeats a few hundred
pages of one version, and do nothing for a branch that moves.

## The p99

The generator was part of it.

- It parsed every page, and spent 430 µs on each, twice the server's time. It now parses a response
  only if its hash differs from that of the checked response to the same request, and spends 200 µs.
- The scheduler ran the server on the cores of the generator's threads. At 20,000 point reads a second
  the old server's p99 was 12.2 and 12.3 ms on shared cores, and 4.7 and 8.7 ms on a core of its own.
  `--isolate-servers` gives it one.
- Above 2,500 requests a second the generator uses HTTP/2, which costs the server 6 µs more per point
  read and 20 µs more per page.

Every run of the final code at these rates, with the server on a core of its own:

| Read | Reads/s | CPU, µs | p50, ms | p99, ms |
|---|--:|--:|--:|---|
| Point, HTTP/1.1 | 20,000 | 31 to 37 | 0.25 to 0.34 | 0.5, 0.5, 0.5, 0.7, 0.8, 1.5, 2.3, 5.3, 5.9 |
| Point, HTTP/2 | 20,000 | 39 to 43 | 0.35 to 0.63 | 0.9, 1.8, 2.2, 3.2, 4.2, 24 |
| Page, HTTP/1.1 | 7,000 | 87 to 101 | 0.35 to 0.43 | 1.0, 2.0, 2.0 |
| Page, HTTP/1.1 | 9,000 | 79 to 95 | 0.35 to 0.51 | 1.1, 1.1, 1.9, 2.4, 4.5, 5.0 |
| Page, HTTP/1.1 | 10,000 | 81 to 83 | 0.45 | 1.6, 1.8, 13 |
| Page, HTTP/1.1, saturated | 11,700 to 12,500 | 78 to 82 | | |

The p99 varies by a factor of ten between equal runs, and reaches 8 ms even with the core 40% busy,
so on this loaded machine it mostly measures interference. It needs a run on an idle machine.

## Wrong turn

The first profile came from a build with `CARGO_PROFILE_RELEASE_LTO=off`, to save build time. That
also turns off inlining between the code generation units of one crate: single SIMD intrinsics
appeared as functions. No figure above is from that build.

## Second pass

### Method and roofline

The same binary took 56 to 120 µs per page within minutes, with the load on the machine's other cores and on
its host. So all builds ran at once, pinned to one core, and a closed-loop client with six connections sent 900
requests to each in turn, 120 times. The figures are the medians of each third, and the median ratio of
neighbouring bursts. One of the servers was an `epoll` loop in C that sends a constant response.

| CPU per request, µs | Point | Page |
|---|--:|--:|
| The C server | 26 to 30 | 25 to 30 |
| zograph before | 45 to 55 | 75 to 98 |
| zograph after | 41 to 56 | 43 to 50 |

The two columns ran a minute apart. In the quietest minute the C server took 19 and 22 µs. A quarter of the
kernel's time is the wake-up of the client. zograph makes the same system calls: one `recvfrom`, one `writev`
and a shared `epoll_wait`.

### Options

Each row is one commit on top of the previous row. The requests nearly all miss the response cache.

| Change | Page, µs | Ratio | Point ratio |
|---|--:|--:|--:|
| None | 111, 121, 109 | | |
| The [response cache](response-cache.md) | 119, 124, 122 | 1.05 | 1.00 |
| The merge advances within a block without a poll | 108, 114, 110 | 0.93 | |
| The end of a range is searched from its start; one cache lookup per block | 105, 114, 108 | 1.00 | |
| One pass over each string instead of three; labels copied from the first row | 110, 111, 111 | 0.99 | 0.99, with the two above |
| No matched path or original URI in axum; a faster route lookup for metrics | 108, 109, 108 | 1.00 | 1.00 |
| That one pass in explicit SIMD (`wide`), with unrelated commits | 106, 107, 104 | 0.96 | 0.98 |

Three of these gain nothing measurable. They were kept because they do less work.

- The guess was that instructions dominate. The profile's peaks are loads: the binary searches of each run's index
  and block (13%), the allocator's free list (6%) and the first touch of each key. The second search of a block,
  which the third change shortens, probably read lines that the first had loaded.
- The one pass first used 16 flags in a loop. The compiler vectorized it across chunks, with a transposition, and
  it took 5% of a page. Only `perf annotate` showed that.
- The fixed cost has no peak: outside the allocator, `memmove`, `memcmp` and the row cache, no function of the
  server has 1% of a point read.

Not tried: a compact search index per block, a pool of response buffers, and io_uring.

### Too many connections

At 20,000 requests a second over HTTP/1.1, a stall made the generator open a connection per request, and some
runs then lasted over a minute. The likely cause was the server's limit of 15,000: idle connections held it, and
further ones waited in the listen backlog. The server now closes its oldest connection, at most one per
millisecond, and the generator keeps at most 256 requests in flight.

### Each interface

Median wall time in ms, as the range of three runs, on the emulator without latency. Reads state a version and
repeat, so pages through a server are cached; the HTTP client does not parse them.

| Interface | Point | Page | Commit of 10 rows |
|---|--:|--:|--:|
| Rust, embedded | 0.001 | 0.03 to 0.04 | 1.1 to 1.4 |
| HTTP, a socket client | 0.10 to 0.17 | 0.13 to 0.16 | 1.6 to 2.7 |
| Python client | 0.30 to 0.45 | 0.31 to 0.53 | 3.4 to 4.8 |
| Command with `--server` | 13 to 16 | 14 to 16 | 17 to 18 |
| Command with `--store` | 26 to 29 | 26 to 30 | 30 to 31 |

`zograph --version` takes 8 to 10 ms of a command. A read with `--server` took 20.5 ms with 32 worker threads
and 13.6 ms with one, so such a command now starts two.
