# Which merge bases a collection keeps

## Problem

Release 0.1.0 promised that the base of the next merge stays readable while both branches exist. Its collector kept
a fork's or merge's pin only while the pinned version was the holder's own latest ancestor in a branch that existed.
That misses three cases, in which the merge was refused:

- `a` merges into `main`, `b` updates from `main`, and `a` merges into `main` again. The base of `a` and `b` is the
  first merged version, whose pin belongs to `main`. Simulation seed 4150 found this.
- Two branches are forked from a third, which is then deleted.
- Two branches have several bases, and the base of those has expired.

The first answer was to narrow the manual and the simulation's check, because the collector "would have to read the
lineage of every branch". That cost was assumed and not measured. It adds at most 5% to the requests of a collection.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| A merge pins every element of the version vector that it raises | A fork of `main` would write one pin for each branch ever merged. Bases of bases are in no current vector |
| Keep a pin while any branch's vector names its version | The vector of `main` names every merged branch forever |
| Compute the bases of all pairs of latest versions | 1.1 million pairs at 1,500 branches. A fork or merge of an earlier version, such as the undo of a deletion, would get a branch whose base is gone, and so would a fork that races the collector |
| **Keep the readable versions closed under "merge base of"** | Chosen |

## The argument

A fork or merge can take only a readable version as its source, and the ancestors of its result are the union of
those of its parents. A base of two unions is a base of two of their parts. So if every two readable versions have
their bases now, so will all later ones, and a fork that races a collection needs no rule of its own.

**Roots.** Not every readable version has to be read. Take each branch's oldest retained version, and the pinned
versions before it. Any other descends from some of these roots, and otherwise only from retained versions. This
needs the source of every retained merge, so a pin stays while its holder's commit is retained.

**No pairs.** A root is a base exactly if its descendants among the roots have no least element, that is, if it has
two direct descendants. That is one pass over a bit matrix for each root. A pin on a base stays if some root descends
from its holder's commit. Forks that were deleted without a merge therefore release theirs.

**An end to history.** Two branches that always merge into each other at once need all their earlier bases. A merge
reads only 8 levels of them, so each base gets a level, and deeper ones are released. After 25 such rounds each branch
has 9 pins. A root that is no base counts as level 0, because it can be forked until its pin is gone. Its release can
free earlier roots, so the analysis repeats, at most 16 times in one collection.

**Heads are read at different times.** A collector can list the branches before a fork exists, and read the fork's
source after another collector has released the fork's pin. It would see no trace of that fork. Such a release needs
the holder's bounds to have risen, so before it releases anything, a collector lists and reads the heads again, and
starts over if any bound has moved.

**A merge in flight** has read its target before a concurrent merge replaced the base. With a retention of 0 that base
can be gone at once. If a base is unavailable and the common ancestors have changed, the merge plans again.

**Reading few versions.** The vector of an old version of `main` would cost a checkpoint and up to 128 intents, for
each of 1,500 fork points. But each row of a vector carries the version that wrote it, so a later vector tells when an
ancestor arrived. An earlier version is reconstructed only where one branch was merged more than once, and an earlier
merged version is a root too.

**Kept although it is no base:** a branch's latest ancestor in another existing branch, as before. A diff between the
two follows it to find the changed rows without a scan.

## Measurements

1,500 forks of distinct versions of `main`: 500 open, 500 merged, and 500 merged and deleted; a quarter updated from
`main`. In-memory store with 20 ms per request, in simulated time, and a collector with empty caches. CPU times are
from three alternated runs of a development build on a busy machine; the other figures were equal in all three.

```sh
BRANCH_COUNT=1500 cargo test -p zograph --test database store_requests_of_a_collection -- --nocapture
```

| Collection | Before | After |
|---|---|---|
| All branches after 8 days; both release 1,126 pins | 152,407 requests, 202 s | 159,746 requests, 192 s |
| Its CPU time, with building the database | 16.7, 11.8, 12.8 s | 14.6, 13.3, 17.9 s |
| All branches a day later, nothing to do | 43,005 requests, 45 s | 43,083 requests, 38 s |
| Its CPU time | 1.3, 1.1, 1.6 s | 2.2, 1.4, 2.4 s |
| One merged branch | 58 requests, 0.7 s | 57 requests, 0.7 s |

The old rule read two heads for each pin, one pin after another, which is probably why the new one takes less time.

At first the collection of one branch read every branch too: 13,650 requests and 5.7 s. Keeping a pin is always safe,
so it now asks the policy about that branch and its holders, and pays that cost only if the answer releases a pin.

## Can the tests fail?

One uncommitted build had a switch for each edit.

| Edit | Caught by |
|---|---|
| Only the latest ancestors in existing branches are kept, which is more than 0.1.0 kept | Five tests; 25 of 1,500 simulation seeds |
| No bases of bases | Three tests; 21 of 1,500 seeds |
| One level too few, or no limit | The endless criss-cross merges |
| A later vector is used for all earlier versions, or without the versions of its rows | Three and five tests |
| Pins of deleted forks stay on a base | The two deleted branches, and random histories |
| A merge is not planned again | The paused merge |
| The pin of a retained commit is released | The longer retention (*) |
| The bounds are not read again | The paused collector (*) |
| The latest ancestor is released after a merge | The fork point (*) |

(*) At first no test failed. The paused collector's base was also kept by a version of `main`, and the other two tests
did not exist. The first test of the fork point passed without the rule, because shared files kept that version.

The simulation had found the fault in 1 of 4,000 seeds, because few runs merge after a collection has expired anything.
Every run with a retention now ends with merges of all pairs of branches. Its check also accepted any `conflict` from a
merge in such a run, which would have hidden a missing base of bases. A list of conflicts must now come from the model.

With these checks, seeds 88,000,000 to 88,019,999 passed on commit `7c933c1`. So did 300 random histories of six branch names,
on the same collector. They try a merge of every pair
after each collection, and require that no pin is left once the forks are deleted.

## Wrong guesses

Two tests expected a base to expire after the merge that used it, and it stayed. Once it had become the base of two new
bases. Once a version that a fork kept for its files still needed it. Both were right.

## Limits

- A base whose pin an earlier release has removed is not recovered.
- Time and memory of the analysis are quadratic in the roots at which the order branches: one bit for each pair, 50 MB at 20,000 by
  calculation. Every branch's whole vector is read; more than 1,000 rows in one have not been measured.
- One unreadable branch keeps the bases of all.
