# A listing that began with many empty pages never succeeded

**Found by** a model tester of stores.

**How it showed.** With 250 empty truncated pages of 50 ms each, as a versioned bucket with many delete markers can return, `gc` always failed.

**Cause.** The backend followed such pages inside one call, so they shared one timeout, and each hedge and retry began again at the first.

**Fix.** The backend returns the continuation token, and each page is a request with its own timeout. A store that repeats a token is an error.

**Test.** `each_empty_page_has_its_own_timeout`.
