# A catalog of names

**Problem.** Heads are never deleted, and the only list of branches was the listing of the heads. So a listing, a collection and a backup each read every name that had
ever existed. Agents fork for each task, so nearly all names are dead.

## Where it is stored

| Option | Why or why not |
|---|---|
| One object for each live name, deleted with the branch | A delayed delete removes the object of a re-created name, and a lost object is an omitted branch instead of an error |
| Shards that are replaced by swaps | One key takes 15 swaps a second, so 500 forks a second need group commit, which is a committer |
| A hidden branch | It has all of that, and keeps listings off a busy `main`. But it needs its own creation, retention, collection and exception in every place that shows branches |
| A system tree of `main` | Chosen. Most forks already commit a pin there. The price: a listing loads the state of `main`, and a fork of a fork needs the committer of `main` |

Only the last was built.

## The fence

My first design put a flag in the head by a swap of the collector. No flag is needed. A vacant head of a deleted branch can get a record only in a new epoch, so that
epoch activates the entry first, with its own sequence, and the greater sequence wins. `model_check/name_catalog.rs` shows that each of five rules is necessary, among them
that a takeover which finishes its predecessor's intents must activate too. Activating only after the claim has won means that every entry has a head, unless the name was given up.

The process whose epoch leaves a branch deleted deactivates the entry at once. With only the collector doing so, listings would read a day's deletions, and each name would
need a visit before its retention has passed as well as after.

- **Backups.** The copy's catalog must agree with the copied heads. `main` ignores deactivations while a backup reads heads, and the backup reads `main` last. A repeated backup
  scans for the entries written since the position of `main` in the copy, which skips older blocks, so the archive needs no index by time.
- **The upgrade writes no entries.** Its records would make a source and its backup diverge. Until the first `gc --all-branches` has filled the catalog, everything lists the store.
- **Pins.** The inventory includes the holders of the gathered pins, even archived ones; otherwise their pins would count as required for ever. Its second pass covers the names of the
  first, since a name whose bounds rose meanwhile may be archived by then.
- **Changes of the retention** cancel the expiries of active names only, so a name with an open job stays active.

## A restored `main`

The catalog goes back with `main`. Listings and backups then omitted the later branches without an error, and `gc` did not see which merge bases they need. Only `verify` noticed.
Evidence has to lie outside `main`:

| Option | Judgement |
|---|---|
| List the markers in every `gc` and backup | A request for each thousand dead names, and listings stay wrong |
| One object with the catalog's position | One key cannot take 500 forks a second, and the first fork after the restore overwrites the evidence |
| Intents of `main` that its head does not reach | `gc` deletes them, and failed takeovers leave some too |
| **An empty object for each active name, and one for each deactivation since the last `gc`** | Chosen |

Both objections to an object for each name (above) disappear: its key has the sequence, and it is only evidence, so its loss changes no answer. My first design had no witnesses of
deactivations. A branch that was forked, merged into another fork and deleted after the restored state was then missing from backups, although that fork may use its files.
One witness is enough for all deleted names, because a state that lacks any update lacks the last.

A fork costs one more put, beside its activation. A deletion costs a put and a delete, after its reply. A listing costs one more list request for each thousand branches.
A backup gives the copy its own witnesses, and rebuilds the source's catalog first, since the copy gets that catalog.

## Measurements

2,000 agents each fork, commit one row, merge and delete. The figures are requests to the source store on the emulator's `s3` profile, from one run each, and include the start of the process.
Release 0.2.0 is a release build, and the other a dev build, both on four cores of a busy machine.

| | 0.2.0, no deleted names | 0.2.0 | Catalog, no deleted names | Catalog |
|---|--:|--:|--:|--:|
| Listing | 23 | 2,246 | 25 | 35 |
| First `gc` within the retention | 125 | 101,972 | 142 | 232 |
| Backup without a change | | 4,633 | | 136 |
| First `gc` after the retention | | Killed after 240 s | | 226,140, in 50 s |
| Third `gc` after the retention | | | | 130 |
| Listing after that | | | | 49 |

The fourth row also has the concurrent release of pins. What still differs from the empty database is the log and the runs of `main`.

## Costs and what is left

- A fork on a quiet `main` now takes a second intent and swap there, because its activation follows its pin by one put. A deletion takes one too. In a test with frequent
  checkpoints that doubled the segments of `main`, and `verify` now reads the intents and the runs of a segment concurrently.
- A fork is about 20 ms slower. In three alternating runs of 40 forks in sequence on the `s3` profile, the medians were 287, 288 and 294 ms, against 266, 272 and 275 for 0.2.0; the
  slowest forks took 414 and 424 ms. That compares a dev build with a release build. A fork of `main` could put its activation into the record of its pin, which would also save the second swap.
- `main` is swept last, since the updates of the catalog leave duplicate intents.
- Collecting a name cost about 110 requests; [finalization.md](finalization.md) has the fix.
- `verify --all-branches` lists all heads and markers and reads every name, because it is the check of the catalog.

## A head that is put back

An operator can undelete a branch by restoring an earlier version of its head. Its entry then has a higher sequence than the head, so no activation won, and
listings and backups omitted the branch's new commits. Asking `main` at the start of every epoch would make each commit on a fork depend on it. Instead, a new
epoch looks for the name's witness; see [bug-names-hidden-by-catalog.md](bug-names-hidden-by-catalog.md).

## A witness that a later entry satisfied

A witness first counted as satisfied by any entry with a sequence as high. A model tester restored `main` and created the last deleted name again. That entry
satisfied the only witness of all deletions, and a backup omitted an earlier deleted branch with its tag. Now an update that replaces an inactive entry leaves an empty row for it, and
only that entry or that row satisfies the witness. No scan reads those rows.
