# An aggregation in several passes returned a group twice

- **Found by:** a model tester of queries.
- **Symptom:** With a key such as `coalesce(team, 'none')`, groups had partial counts.
- **Cause:** A node was partitioned by its ID in one batch, and by the hash of its key in a batch with mixed types.
- **Fix:** It is partitioned by its ID in both.
- **Cost:** None.
- **Test:** `passes_of_an_aggregation_keep_a_group_whole_if_its_key_has_several_types` in
  `crates/zograph-query/tests/query/forms.rs`.
