# Two subqueries in batches shared their hash tables

- **Found by:** a model tester of queries.
- **Symptom:** A read waited until its time limit on an idle server, or scanned for every row.
- **Cause:** Each pipeline of single rows in a program installed its registry of hash tables in the one state of its worker. One
  took the other's requests, or removed its tables.
- **Fix:** A pipeline owns its registry, and installs it only while it is polled.
- **Cost:** None.
- **Test:** `two_subqueries_in_batches_have_their_own_hash_tables` in `crates/zograph-query/tests/query/forms.rs`.
