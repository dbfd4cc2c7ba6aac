# A store error removes the counts of a commit

- **Found by:** A model tester of histories.
- **Symptom:** While the store denied some reads, 9 of 46 loads of one row committed without `counts`.
- **Cause:** Every error while counting was treated like a file that is too large to count.
- **Fix:** Only damage and a limit are; any other error refuses that attempt, and a job sends it again.
- **Cost:** A small load, merge, restore or drop now waits for the store, or fails, where it committed without counts.
- **Test:** `load::uploads::a_load_has_counts_although_the_store_denies_reads_for_a_while`.
