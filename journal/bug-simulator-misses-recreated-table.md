# The simulator rejected the conflict of an update beside a re-created table

- **Found by:** the simulator, seeds 1854 and 10192 at `3e8f4a2`.
- **Symptom:** An update job failed with `conflict` after three attempts, and the checker counted fewer than three invalidating commits.
- **Cause:** The checker was wrong. A commit that drops a table and creates one with the same definition changes the schema, and it compared
  only the definitions.
- **Fix:** It also compares the identities of the tables. Each attempt still needs its own commit.
- **Test:** `recreated_table_invalidates_one_attempt_of_an_update`.
