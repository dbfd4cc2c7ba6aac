# The rows in a stored result expire

The write-ID index stores the result of each write for good, so the replay of `SET ... RETURN n.text` returned a value long after its row
had been deleted and its versions had expired.

A replay now loses its rows as soon as the retention bounds pass its version. That needs no stored change, so it also covers results of formats 1 and 2.
The status of a job no longer has its own copy of the result. These ways to erase the bytes were considered; none was timed:

| Option | Verdict |
|---|---|
| A tree of result rows by version, which `gc` truncates | The cheapest for new data, but earlier results would still need a rewrite, so there would be two mechanisms |
| `gc` overwrites the expired entries | One logged row for each result, and the old entry stays in a lower run until a merge reaches it |
| `gc` rewrites the runs | Continuous collection would rewrite the large run that spans the bound on every pass |
| **Compaction rewrites the runs that have expired rows** | Chosen. It is also what erases a deleted row. A stored position keeps it from reading old write IDs again |

Nobody compacts a deleted branch, so `gc` runs the same job there before it deletes the branch's log segments.
A backup compares the write-ID records of two histories without their results, since only one of them may have been erased.

The first version rewrote only the write-ID index, and its test looked only there. A model tester found the bytes in the old file: a checkpoint packs all small
trees into one, and the commit log still referred to it. The job now rewrites the small runs of the other system trees too.

Job statuses that 0.2.0 wrote keep their copy until `gc` deletes them. No call returns it.
