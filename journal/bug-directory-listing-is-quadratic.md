# A listing of a directory store is quadratic (open)

- **Found by:** a model that read the code.
- **Symptom:** The time of one page grows with the number of files in its directory.
- **Cause:** A file system lists in no order, so each page of 1,000 keys reads and sorts the whole directory.
- **Fix:** none. Larger pages would not help the callers that page by themselves, and a cached listing could omit another process's objects.
- **Test:** `cost_of_a_page_is_independent_of_the_size_of_its_directory`, which is expected to fail.
