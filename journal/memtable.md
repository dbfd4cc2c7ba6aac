# The memtable

## Problem

Every row of every commit is inserted on the committer's serial path. 50,000 commits a second of
17 entries each (10 rows, edges in both directions, the write ID and the log entry) are 850,000
inserts a second, while evaluators on all other cores read the same memtables at fixed versions.
The aim was 100 to 150 ns per insert.

## Options

`cargo run --release -p zograph-table --example table_benchmark -- memtable` inserts 500,000 rows
with Zipf keys of about 80 bytes. Four reader threads look up keys without pause. Figures are
nanoseconds of wall time per operation in three alternating runs, on a 32-core AMD EPYC virtual
machine with a load average of 20 or more from other builds, so they are noisy.

| Structure | Insert | Insert with 4 readers | Get |
|---|---|---|---|
| `RwLock<BTreeMap>` of version lists | 1,274, 1,403, 2,459 | 3,549, 10,539, 4,518 | 683, 1,196, 1,363 |
| `RwLock<HashMap>` of version lists (cannot scan) | 716, 591, 1,276 | 1,317, 3,002, 2,517 | 104, 222, 263 |
| Log and lock-free hash index (chosen) | 707, 327, 1,034 | 990, 635, 804 | 225, 420, 471 |

Neither locked map reliably sustains 850,000 inserts a second (1,176 ns) once readers share the
lock. A concurrent skip list was not built: it makes as many key comparisons per insert as the
B-tree.

## Design

- An append-only log holds every insert in version order. Conflict checks and change
  lists read its suffix.
- An open-addressing table of atomic words maps a key to its newest record. Readers take no lock
  and write nothing. Growth copies the stored hashes and reads no key.
- Each record links to the previous one of its key, and to one up to 64 versions back, so an old
  version of a hot row takes about 1/64 of the steps.
- The sorted index is built by the scans that need it. The writer never touches its lock.

## The serial stage

In a profile of a committer, 44% of the sequencer's time was the probe of an insert: a miss for the
slot, one for the record and one for the key. Another 10% was the first read of rows that another
core had encoded. Evaluators now decode and hash the rows, with one hash seed per process. The
sequencer then reads the slots of up to 32 rows in one loop, then their records, then their keys, so
that the misses overlap. These are plain loads behind `black_box`, because a prefetch instruction needs
`unsafe`. The sequencer takes 12.9 µs per commit with that prefetch and 15.9 µs without, one run each.

Page faults and zeroing were a further 11 to 17%. The log's chunks doubled, so the largest came fresh from
the kernel and was half unused; they now have 64 records each. New pages of the hash index are
written before they are read, which saves a second fault and a TLB shootdown. A flush prefetches its
rows in the same way. The gains of these three were not measured separately.

## What missed

The guess of 100 to 150 ns was wrong by a factor of 2 to 7. The benchmark's keys are scattered over
the heap and its log grows into new pages, so an insert probably pays for a few cache misses and a
share of a page fault; that split was not measured. A get is slower than in a plain hash map, since
it goes through slot, record and key. The first scan of a large memtable sorts its keys on the
calling thread, and other scans of that memtable wait for it.
