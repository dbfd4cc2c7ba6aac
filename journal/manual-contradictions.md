# Where the manual of `88436a9` contradicted itself or the requirements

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
