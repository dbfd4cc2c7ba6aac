# A merge with an unavailable base skipped an owner conflict

- **Found by** a model tester of merges. After nine criss-cross rounds it gave another result than after three.
- **Cause:** a row with an unavailable base counted as unchanged if both sides had it equal, although both may have changed it.
- **Fix:** an owner that conflicts if they have is listed, whatever `on_conflict` is. A resolution with its key resolves it, and
  now also a row with an unavailable base.
- **Tests:** `schema_merges/several_bases.rs`: `owner_whose_base_is_unavailable_needs_its_own_resolution`.
