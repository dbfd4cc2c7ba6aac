# Building an index online

## Problem

An index on 59 M rows cannot be built inside a commit, writers must not stop, and a crash must not leave an index that
a query trusts or that someone has to remove.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Publish the index as building, then fill it with ordinary commits | Thousands of versions for one statement, all through the log, and a crash leaves it half built |
| Publish it as building, then add one run | A new run lies above the tombstones of rows changed meanwhile, and revives their old entries |
| **Build runs from a snapshot, catch up, publish once** | Chosen |

The hard part of catching up is removing the old entry of a changed row, since the committer has only the new row. The
payload therefore names the table's runs at the last catch-up, and the committer reads old rows from them. The first
build, each catch-up and the final step are one function. The final step takes at most 5,000 changed rows; with more it
refuses, and the job does another round. If tombstones were dropped meanwhile, that round scans the whole table.

## Results

3 M rows with an integer column took 3.7 s on a server with one runtime thread (release build, busy machine, one run),
while the slowest concurrent commit took 43 ms. The scan and the encoding of entries use one core. Tables up to 10,000
rows skip the job.
