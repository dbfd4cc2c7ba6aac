# Listings and backups omitted a branch whose head was put back

**Found by** a model tester of backups.

**How it showed.** In five ways, a branch was readable and backups exited with 0 without it: its deletion had the epoch of the restored head; the
first writer exited before its background check; an upgrade installed its head after the catalog was filled; nobody wrote to it; or it was a deleted
branch that had been given up.

**Cause.** The catalog was trusted over the heads. The one check for a restore ran in the background, and its evidence, an intent of a later epoch,
was often absent and visible only once.

**Fix.** No epoch publishes a record until its name has an active witness, or `main` has activated the entry. An activation that loses to an inactive
entry is told so, and reads the head to tell a restore from a later deletion. A listing checks the head of every active witness that the catalog does
not list. The upgrade of an open database puts a witness before the head. Backups and `gc --all-branches` list all heads, and read the inactive ones
that have changed. A backup also copies every name that its destination lacks.

**Rejected.** A time of the last check instead of fingerprints: deleting the newest versions of an object, or `cp -p`, puts a head back with its old
time.

**What remains.** A listing omits such a branch until its first write, a collection or a backup. Putting a head back changes no other object, so only
a listing of all heads can reveal it, which takes a request for each 1,000 deleted names. A listing is promised to pay nothing for those, so no design keeps both promises.
`an_undeleted_branch_is_listed_before_any_write_collection_or_backup` is expected to fail.

**Cost.** The first record of a fork's epoch waits for one listing, which overlaps the claim and the first intent, and replaces the listing of
intents. A backup and `gc --all-branches` send one more request for each 1,000 names, and read each deleted head once for each change.

**Test.** `an_undeleted_branch_is_listed_when_its_first_commit_is_acknowledged`, `backups_and_collections_enter_an_undeleted_branch_without_a_write`,
`a_repeated_backup_has_a_deleted_branch_that_was_given_up_and_put_back`.

**Regression.** A model tester found that a restore refused a backup whose catalog hides a name, as earlier releases wrote it. The restore now copies
that name (`a_restore_has_a_branch_that_the_catalog_of_its_backup_hides`).
