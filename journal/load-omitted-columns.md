# A load keeps the columns that its file omits

An upsert wrote whole rows, so loading `path,size` erased `owner`. Keeping the values is easy against the base snapshot:
the merge join that finds old index entries also finds the old row. The difficulty is a commit that arrives later. The
reconciliation then needs to know, for one key, which columns the file gave, and JSON objects differ from line to line.

| Option | Why not |
|---|---|
| Fail if a commit touches a loaded key | A load beside any steady writer would never land |
| Store a mask in each row, or explicit nulls | Changes stored rows for good, and enlarges every first import |
| Keep masks in the loader's temporary files | The committer checks the last commits, and cannot read them; a hot key would starve the load |
| Upload a run of masks for all partial rows | A first import of sparse JSON Lines would write its keys twice |
| **Infer the mask, and upload the exceptions** | Chosen, and the only one built |

The plan counts how many rows omit each column. A column that all or none omit needs nothing more, which covers one CSV or
Parquet file. For the others, a value equal to the default is taken as omitted. That is wrong only for an explicit null or
default, and for a value taken from an existing row; those keys go to a run that the commit never references.

A column that is added during the load counts as omitted, so its concurrent values survive too. `replace` keeps nothing,
since it means that the table becomes the file. An upsert with all columns reads no existing rows, as before.

CPU seconds of a first import of 1 M rows, five alternating runs of one development build on a busy machine.
`--reset-omitted-columns` takes the earlier path:

| Input | Keeping | Resetting |
|---|--:|--:|
| CSV without one column | 1.30 to 1.56 | 1.26 to 1.46 |
| Sparse JSON Lines, decoding every row to find exceptions | 2.08 to 2.42 | 1.86 to 1.98 |
| The same, with a bit for "gives a default", set while parsing | 1.87 to 2.06 | 1.87 to 1.99 |
