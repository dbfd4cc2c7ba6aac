# A damaged `main` stopped the listing of all branches

**Found by** a model that read the documents.

**How it showed.** With a checkpoint of `main` lost, no listing succeeded.

**Cause.** The catalog of names is a tree of `main`.

**Fix.** A listing that finds it damaged lists the heads in the store, as it does while the catalog is incomplete.

**Second fix.** A fork of another branch failed too, because the committer of `main` could not enter it. It now stores only its witness then. Listings
find it by that, as they do after a restore of `main`, and the first `gc` or backup after the repair enters it.

**Unchanged.** A backup and `gc` refuse a damaged `main`: the copy would be damaged too, and the files that `main` needs of other branches are unknown.
A fork waits for a `main` that is only overloaded, since each name without an entry makes every listing read all heads.

**Cost.** Listings read all heads from such a fork until that `gc` or backup.

**Test.** `branches_are_listed_while_the_log_of_main_is_damaged`, `a_fork_of_a_fork_is_created_while_the_log_of_main_is_damaged`.
