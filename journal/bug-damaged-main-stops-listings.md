# A damaged `main` stopped the listing of all branches

**Found by** a model that read the documents.

**How it showed.** With a checkpoint of `main` lost, no listing succeeded.

**Cause.** The catalog of names is a tree of `main`.

**Fix.** A listing that finds it damaged lists the heads in the store, as it does while the catalog is incomplete.

**What remains.** Creating a branch, a backup and `gc` need `main`, which holds their entries and jobs.

**Cost.** None.

**Test.** `branches_are_listed_while_the_log_of_main_is_damaged`.
