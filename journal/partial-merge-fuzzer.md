# Differences of the fuzzer of partial merges

## Problem

A fuzzer compares partial merges with full merges in a reference database, which has separate branches for each group of tables and never collects.
It is not in the repository. Several of its differences had not been traced, and each could be a wrong merge.

## Method

Each history was replayed without its collections. For each row in which a diff differed, a dry run of the merge of those two branches had to refuse that very row or a definition of its table as
unavailable. The history then continued past refusals, which is how it found the one wrong result.

A model tester's load under faults met another form of the known issue of expired commits, and replayed it without faults. After a column had been dropped, a criss-cross merge was `version_expired` for a table that
only `main` had written. `d45d1a47` merges that history. No fix was tried.

## Verdicts

| Seed | Difference | Verdict |
|---|---|---|
| 953 | A refusal | Documented; traced earlier |
| 958 and 7001, with expiry; 3401 | A diff lists more rows, or once lacked a column in `before` | The README's known issue of expired commits. The merge refuses each of those rows. The form with the column appeared only while shrinking, and was not checked that way |
| 3512 | A diff has the earlier name of a column in `before` | The same for a definition. The old state has the name of the `from` side, as the manual says |
| 3512 | The dry run of a revert is `version_expired`, and the revert succeeds | Probably [another of the three servers had cached the version](bug-merge-depends-on-cached-versions.md) |
| 3700 | A table exists that the reference has dropped | A fault of the fuzzer. A partial merge could not name a table that neither side had, while the reference merged the history of its whole group |
| 3709, with `--large` | A refusal, and a row in a diff | The known issue of expired commits |
| 3709, with `--no-schema --expire` | Another value than in the reference | [A false conflict in the reference](bug-merge-result-depends-on-expiry.md); fixed |
| 3205 | A diff | Not reproduced with 16 combinations of options. What expires depends on timing, and the original options were not recorded |
| 3400 of the fuzzer of concurrent writes | Unknown | Not reproduced in 81 rounds with 575 compared merges; its threads make it irreproducible. It removes the declaration of owners on one side, so it can meet the [inserted owner](bug-merge-misses-inserted-owner.md) |

## Not settled

| Case | What is known |
|---|---|
| A partial merge job failed with "commits kept changing the merged rows" after six plans | Seen once, with seed 91002 of the fuzzer of jobs beside up to 24 other operations. It did not recur in over 200 partial merge jobs |
| The fuzzer of imports reports hundreds of differences | It takes the deletion markers of `--prune` for files, and reports none without them |
