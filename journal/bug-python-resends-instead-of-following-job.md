# Python resent a merge or a load instead of following its job

**Found by:** a model tester of the clients.

**Symptom:** A cancelled merge started again and committed, as could a load whose 202 was lost. A dry run of over 20 s
never returned, because each resend started a new job.

**Cause:** `execute` and `load` each had a routine for one kind of reply that names a job. Merges had none.

**Fix:** `Write` in `_writes.py` sends every write, and polls any job that a 202 or `write_in_progress` names.

**Tests:** `clients/python/tests/test_outcomes.py`: `test_a_merge_follows_its_job`,
`test_a_load_that_is_cancelled_after_a_lost_reply_is_not_started_again`.
