# Deleted branches made the list of branches fail

**Found by.** A tester of limits.

**Symptom.** After 18,000 branches had been created and deleted, `GET /v1/branches` answered 503 every time.

**Cause.** Heads are never deleted, and only a head says whether its branch exists. The listing read them 100 at a time until its page
was full, and kept no progress. A directory store and S3 Express read the whole directory for each 100 names.

**Fix.** A page ends after 5 s with a cursor. Names are listed in batches that double up to 16,000, and heads are read up to 1,000 at a
time. Names that the caller may not read are skipped before their heads are read, so a cursor never holds one.

**Cost.** A page can be short or empty before the last. A directory store still reads its directory once for each 1,000 names, and a
run of names that the caller may not read has no time limit; it costs one listing for each 1,000.

**Test.** `a_page_of_branches_ends_in_time_however_many_are_deleted`.
