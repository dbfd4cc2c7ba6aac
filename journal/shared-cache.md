# The shared cache

## Problem

On the full graph (38 GB), 1,000 small commits a second through 400 servers collapsed to 443, with a p99 of 74 s. The servers had 100 GiB of cache, but
the committer could use only its own 256 MiB. It spent 42% of its time on gets (145 µs each), 21% on decoding blocks (86 µs each) and 1% on sequencing.

## Design

Two prototypes had shown that fetching blocks from an owner raises the ceiling of a committer on two cores from 620–990 to 1,290–1,570 commits/s,
and that sending the keys to the owner raises it to 2,010–2,430. The choices below were reasoned from those costs; only the section
"Measurements" has measured figures.

| Question | Choice | Rejected |
|---|---|---|
| What is owned? | Whole blocks that start in one MiB of a file; an index; a filter; or a whole fragment of up to 1 MiB. The caller computes the range from its index, so the owner needs no metadata | Fixed byte ranges split blocks between two owners. Whole fragments of 30 MiB are too coarse for 256 MiB |
| What is batched? | The lookups in one block. The transport already merges the frames for one peer into one write | One call for each owner: among 400 owners it finds little to merge, one miss delays all hits, and a hedge would have to split it again |
| How does a lookup's result reach its caller? | As an *excerpt*: a block with only the rows of the range, cached and shared in flight like any block. Scans, absent keys and callers that poll once and retry need no code of their own | A second path with a negative row cache |
| When does a caller take the whole block or filter? | At its 16th recent miss, when the lookups have cost about as much. "Recent" is a direct-mapped table with a slot for each block that the cache holds | Loading a filter at the first absent key, as a single server does: the full graph has 2 GB of filters |
| Does the owner keep decoded blocks? | No. They are 3.4 times as large, and callers keep the hot ones. For absent keys it decodes only the key column | |
| How is memory divided between chunks and local blocks? | Not at all. One eviction policy holds both, so an idle server has only chunks, and a committer mostly indexes | A fixed half would leave a committer 64 MiB, less than the indexes of the full graph |
| What if the data exceeds all caches? | A full owner fetches only the blocks asked for, and a whole chunk at its fourth recent miss | Always fetching 1 MiB would make three servers slower than one |
| How does a new owner know that a previous one exists? | It asks the next member while that pays: a miss costs one of 8 credits, and a hit earns 2 | Join times: after a start of all servers, half of all misses would open a useless connection |
| Which budget pays for hedges? | One of the store's kind, which only answered calls refill | The store's own: 10,000 peer hits a second would keep it full during an outage of the store |
| Scans that bypass the cache | They read the store | Asking owners would open a connection for each MiB of a scan that the store serves at full speed |

A new connection needed two gets in sequence, with which each end found the other's proof in its own store. That made the first call to an owner slower
than the store. An entry in the member list is the same proof, since the original of a copied store lists no process of the copy.
