# Where the manual contradicted itself or the requirements

## The manual of `88436a9`

A model reviewer listed twenty such places. This is the state of each in 0.2.0.

| Subject | Resolution |
|---|---|
| Recovery within seconds | Partly fixed. The rest is open, under "Recovery from faults" in the README's known issues |
| A durable intent before the swap | [Fixed](bug-lost-staged-intent.md) |
| Any process resolves an intent | Fixed with it: no head names an unpublished intent, so a reader has nothing to resolve, and the next writer resolves the rest |
| A status has two answers | Tags, pins and the retention have write IDs and a status. Token changes have a write ID, and `token list` in place of a status. A status call needs the store, because `not_committed` is stored |
| Lowering the retention shortens the life of existing versions | Kept. The requirement is for pinned versions, and no setting shortens a pin. Otherwise a setting of ten years, made by mistake, could never be undone |
| The log of a deleted branch is 404 | Kept, because programs that follow the manual rely on that answer. The entries stay stored, and a status call still names a write's version |
| A large import skips files | It [skips only](bug-import-skips-files.md) files that were imported or deleted meanwhile, which is a serial order, and reports them. Both pages now say so |
| Overload and scale | The 90% target is still missed, 960 M rows were last measured on 0.1.0, and no cloud store was tested. The manual marks each |
| The delay of a failover | The figures stand once, in `performance.md`. The cases above 3 s are known issues |
| Commits after a mass restart; large answers | The conflicting rates are gone. Both are known issues |
| Neighbours | The README has both factors |
| A client with its own token is refused | [Fixed](bug-light-client-refused.md). The figure of 0.6% is marked as that of an earlier build |
| Mixed histories after a restore | Fixed for [cached answers](bug-cached-history-after-restore.md), [cursors](bug-version-reused-after-restore.md) and [swaps in flight](bug-swap-outlasts-restore.md). The remainders are known issues |
| Every write lands | Merges, imports, index builds and row-local update jobs land beside writers. The list of spurious conflicts has the update job, which is also a known issue |
| Open jobs in an upgrade | The manual says that the status is kept and the job expires |
| Every release reads every format | The manual adds "after an upgrade". The refusal of a merge of ambiguous history stays, since 0.1.0 could merge two different tables there |
| One memory limit | The remaining exceptions are known issues. The disk cache's index is outside `--cache-mib`, as the manual says |
| Streams of any size | A continuation [no longer times out](bug-stream-continuation-times-out.md). The introduction names the limit on sorting and grouping |
| A hidden merge base | Both pages say null with `is_base_hidden` |
| A timed-out write | Both pages give exit code 7. Asking the status would take as long as the write, and so defeat the timeout |

## The manual of `d45d1a47`

A model reviewer listed 22 places. This is the state of each in 0.3.0. **Weaker** marks those where the product still does less than the requirements ask. The README's limits or known issues name each of them.

| Subject | Resolution |
|---|---|
| Recovery within seconds | **Weaker.** The bound of 3 s holds in the simulator, and the manual now says so. Real processes on full cores miss it after the loss of both standbys, and after a restart of all servers |
| Any process resolves an intent | **Weaker** in its wording only: a writer does, and a reader does not. No head names an unpublished intent, so no answer depends on it |
| Retry storms | The exception for a committer without a core is [gone](bug-cold-committer-multiplies-its-work.md). **Weaker** on full cores after the loss of both standbys, and at ten times the ceiling |
| A status has two answers | **Weaker.** Every commit and every change of a tag, a pin or the retention has a status. Token changes and the starts of `compact`, `gc` and `verify` have none |
| A saved write appears in the history | **Weaker** after the branch's deletion, when its log is 404. A status call still names the write's version. Released programs rely on the 404 |
| The stated retention | Kept, since the requirement is for pinned versions, and no setting shortens a pin. The promise now names the current setting. The rows that a write query returned are no part of a version |
| Never silently merged | A large import skips only files for which that is a serial order, and lists them in its receipt. Generated keys are a row of their own below |
| Scale | **Weaker.** Commits and reads were [measured again](cost-of-fixes.md) on 960 M rows, the whole workload on 240 M, and so was the compaction of 14 fragments. The whole workload has run on 960 M rows only with 0.1.0, and no cloud store was tested |
| Generated keys | [Fixed](bug-lost-key-counter-repeats-keys.md) for the loss of one counter. **Weaker** if both are lost, which all three pages and the README now say |
| What a job delays | The changelog and the pages on queries and maintenance no longer say "only": very large jobs, and those that have failed three times, delay more |
| Every write lands | [Slow jobs](bug-slow-job-never-lands.md) and [small merges](bug-merge-lease-omits-keys.md) now land. **Weaker** for a job that needs over six plans or 32 submissions, which is now listed as a spurious conflict |
| Spurious conflicts | The list has the loads and imports that it omitted |
| Dry runs | A dry run checks the rights on tables like its merge. Both pages say so, and that the read right alone suffices |
| Rights on jobs | All pages require the rights that start the job |
| Restoring the tokens | The manual names the key that a backup uses |
| Overwritten objects | The list has `cluster/members` |
| Failover on real machines | The bound of 3 s is stated for the simulator. The figures from before the replicas [left the manual](failover.md#a-failed-committer), which has new ones of a small cluster |
| Which build was measured | `performance.md` has figures of 0.3.0, and an index of the others, which moved to the journal. Those that other pages need name their release. The README states the size of each graph |
| Restarts | "Freely" became "with no loss", with a link to the known delay after a restart of all servers under load |
| Never a mixture | The page on restores links to its exceptions, which are known issues: a commit in flight, and the cursors, forks and merges of `88436a9` |
| A complete stream | Fixed: a closed stdout gives exit code 141 |
| The release's name | [Fixed](bug-release-number.md) |
