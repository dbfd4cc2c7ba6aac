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
