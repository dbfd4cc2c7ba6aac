# Python named another branch in a query string than in a body

**Found by** a model tester of the clients.

**How it showed.** With a member of a `(str, Enum)` class as the branch, a write committed, and `get_write` returned None.

**Cause.** A body has the member's value, but `urlencode` calls `str()`, which gives `Branch.MAIN`. Bytes differed too: a body has them in base64.

**Fix.** A query string has the same text as a body.

**Test.** `test_a_query_string_has_the_same_names_as_a_body`.
