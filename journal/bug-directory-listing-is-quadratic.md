# A listing of a directory store was quadratic

- **Found by:** a model that read the code.
- **Symptom:** The time of one page grew with the number of files in its directory.
- **Cause:** A file system lists in no order, so each page of 1,000 keys read and sorted the whole directory.
- **Fix:** The continuation token of a page holds the entries that the walk has read and not yet visited, so one listing reads each directory once.
  A cache across listings was rejected, because it could omit another process's objects.
- **What remains:** A page that starts a new listing still reads its directory, as any sorted listing must. The sweep of `gc` starts one each second.
- **Cost:** Each page copies the token.
- **Test:** `a_listing_reads_each_directory_once`. It replaces a test of the time of a first page, which no listing in key order can pass.
