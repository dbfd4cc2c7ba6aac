# Backups

A bucket copy taken under writes is unreadable: heads name objects that the copy has passed, and `gc` deletes
objects that copied heads name. An export has one version of one branch. Three problems had to be solved.
The rejected options below were judged by argument, not built.

## Keeping the source's files

| Option | Judgement |
|---|---|
| A pin for each branch | Keeps one version, not the retained history |
| A job on each branch | 1,500 branches would send 750 heartbeats a second, and every head would change on every backup |
| Nothing: start again after a missing object | Needs no write access, but never ends if compaction and `gc` replace a table faster than it is copied |
| **One job on `main`, which every collector reads after its roots and before it deletes** | Chosen. A killed backup holds nothing after 10 s |

A collector skips its deletions instead of waiting, or a stuck backup would hang every `gc`. It does so only once; see
`bug-backups-stop-collection.md`. Safety needs the job only while the heads are read, and that is confirmed afterwards.
Later, a lost job can only cause a missing object and another attempt.

## Heads that are valid together

Heads are read at different times, and branches merge each other, so no order of reads is enough. A fork's or merge's
commit needs its pin on the source, and a later deletion of the source needs that commit. The backup reads all heads
again, and advances those that lack something; see `bug-backup-deletion-without-merge.md`. Requiring two equal sets
would never end under writes.

## Replacing the destination's heads

After two branches have merged each other, neither new head is valid with the other's old one, so a kill between two
swaps would break the previous backup. The new heads are therefore stored first, and committed by one swap of
`backup/state`. A reader takes the heads from those parts until they are applied. A writer detaches the copy by a swap of the
same object, which excludes a race between a check for writes and the commit.

Tolerating jobs on the copy was rejected. After `compact` and `gc` there, a paused collector may delete files that the
source's next head names, and a server on the copy would hold a log that has diverged at the same positions.

The sweep of the destination never takes a head's own epoch for ended. A copy's heads have no committer, and the sweep
would delete intents that a concurrent backup had just copied.

## Incremental cost

A branch whose head is unchanged costs its head's gets. For another, ranges before the previous head's checkpoint are
skipped, and intents are listed from the lowest new number. The needed intents take about four bytes each.
The listing of the source supplies their sizes, so memory is reserved before each get.

## Wrong guess

The first simulated backups were all killed at time 0, because a log-uniform lifetime from 0 is 0. Nothing failed, and
nothing was checked. The seed test now requires both outcomes.
