# Finalizing deleted branches

## Problem

Agents can merge and delete hundreds of branches a second, and a collection removed 31, with 111 store requests for each. Every step sent its own
requests to a committer of the dead name, which claimed the role, polled its inbox and released the role. Nine objects stayed for each name.

## The minimum

| Requests for one name | Why |
|--:|---|
| 1 get | The head, and its time |
| 4 to 5 gets | The intents of the fork, the commit, the pin and the deletion, which hold the log and the write IDs |
| 2 puts | What is left of the name, and the swap |
| 3 listings | Files, intents and submitted requests. Without them, orphans would stay for good |
| 1 get | The head again, so that a paused collector deletes nothing from a restored store |

Deletes, catalog updates and the release of the fork's pin on `main` are shared by many names. That makes 11 to 12; 12.8 are measured, with hedges.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who swaps | One request to a committer that does all steps | Not built. The claim, the intent, the release and the inbox are still about 15 requests more |
| | **The collector replaces the vacant head** | Chosen. Any pin, fork or setting since its read has changed the head, so the swap fails |
| The pin of the merge | Raise the bounds, ask the policy, and swap again | Not built. The policy opens every merged version and scans its lineage, which is quadratic in the names |
| | **A local rule** | Chosen. If all commits that took a version are on `main`, or are one commit, the version is no merge base. Other names take the old steps, and are finalized at the end |
| A longer retention during a pause | Record the expiry in `main`, and swap later | Wrong: a version that is readable after the setter's answer would still expire |
| | **Activate the entries first** | Chosen. The catalog needs that anyway. The setter starts an epoch of each name whose entry is ahead of its head. `model_check/finalization.rs` checks this |
| What is left | A checkpoint and a fragment | One more put and object, and a Parquet file for eight rows |
| | **Rows inside the checkpoint** | Chosen, up to 256 KiB. They load as memtables, which the next ordinary checkpoint flushes |

A name's intents were also the proof that it had been used, which keeps a lost head from restarting at version 1. I noticed that only when
choosing a name for this mechanism. The final checkpoint is therefore stored under `intents/`; a second listing for every fork was the alternative.

Three smaller changes keep the rest of a collection linear. They were not timed separately.

- The pins of one segment are one range. Each pin used to read the segment's checkpoint again.
- The policy skips a deleted name that retains all its versions, which its entry now shows. It looks names up in a lineage of over 256 rows for each name, instead of scanning it.
- A collection of one branch reads the active heads instead of listing all, if that takes fewer requests.

## Measurements

Each agent forks, commits one row, merges and deletes. The emulator's `s3` profile shares two cores of a busy machine with the collector.

3,000 branches, `quick` builds, three alternating runs each. The rate includes two further collections, and about 2 s of fixed time for each of the three.

| | Branches a second | First collection, s | Its CPU time, s |
|---|---|---|---|
| Before | 45, 47, 44 | 63, 62, 61 | 61, 62, 60 |
| After | 157, 128, 157 | 15, 18, 15 | 7.2, 8.2, 6.7 |

With 20,000 branches, one collection of a development build took 72 s and 281 MiB, which is 277 a second. The goal of 300 is missed. The collector and the emulator
need about 3.8 ms of CPU for each name, so two cores limit the rate; more have not been measured. Store requests of that run, with the start of each process:

| | No deleted names | 20,000 |
|---|--:|--:|
| Listing, after the collection | 43 | 48 |
| Idle `gc`, after the collection | 150 | 167 |
| Listing, within the retention | 33 | 58 |
| First `gc`, within the retention | 195 | 554 |
| Second backup, within the retention | 103 | 280 |

The last three rows probably follow the log of `main` and the witnesses, which was not separated. 100,000 names were not measured.

## Can the tests fail?

One build had a switch for each of six rules: the setter's fence, the second read of the retention, and the four conditions on pins. Five made a test fail.
The sixth, that the holder's commit has expired, got its test afterwards. Only one of six simulated chains finalized any name, so the simulator
now has `--topology agents`, in which each of six runs did.

## What remains

- One listing of all submitted requests could replace one for each name, and the pins on `main` could be released in batches.
- A branch that was merged twice into another fork, or into a deleted one, still takes the old steps.
- `verify --all-branches` reached 1.6 GiB with 20,000 deleted names within their retention. That no longer repeats: with two threads and an optimized dev build,
  it takes 189, 263 and 280 MiB for 2,500, 10,000 and 20,000 names that each had one merged commit.
