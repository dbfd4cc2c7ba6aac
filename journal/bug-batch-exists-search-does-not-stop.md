# EXISTS in batches searched past its first match

- **Found by:** a model tester of queries.
- **Symptom:** A query of 0.2 s reached the time limit.
- **Cause:** The search passed on only full batches of 2,048 paths.
- **Fix:** In `EXISTS` it passes on 8 paths of a row, then twice as many each time.
- **Cost:** None.
- **Test:** `exists_stops_a_search_of_paths_soon_after_its_first_match` in `crates/zograph-query/tests/query/forms.rs`.
