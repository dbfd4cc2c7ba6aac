# A listing beside the repair of the catalog omitted a branch

**Found by** a model that checked whether a listing of a directory can miss a witness that is replaced meanwhile.

**How it showed.** After `main` alone was restored, a listing that overlapped the next `gc` or backup lacked a later branch, with no error.

**Cause.** The listing read the catalog, and then checked the witnesses that it lacked against a later catalog, which the repair had completed.
A replaced witness does no harm: only one that the catalog satisfies is ever replaced.

**Fix.** A listing also reads the head of each name that has an active witness and no active entry.

**Cost.** One more get for each fork that is being created or deleted, or was killed then.

**Test.** `a_listing_beside_the_repair_of_the_catalog_has_the_branch_that_it_enters`.
