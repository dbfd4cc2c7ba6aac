# A merge failed with `limit_exceeded` beside the deletion of a large owner

- **Found by** a reviewer of the merge fixes, from the code. The target deleted an owner of 40 MB during a merge that added one row
  to it. The merge answered 413, inline and as a job. No release had this.
- **Cause:** a unit that is decided again adds its rows to the plan, and only their number was bounded.
- **Fix:** a plan whose changes exceed three quarters of its payload's limit is made again, as a job.
- **Tests:** `schema_merges/busy_targets.rs`: `merge_restores_a_unit_larger_than_a_payload_after_its_concurrent_deletion`.
