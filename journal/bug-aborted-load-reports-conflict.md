# A load whose job had missed its heartbeats failed with `conflict`

- **Found by:** the simulator, with seeds 13312, 20523 and 25236 at `f343524`.
- **Symptom:** The answer was `conflict` instead of `unavailable`, so a client did not start the load again. Nothing was written.
- **Cause:** After an undecided attempt to publish, every later refusal is carried as `outcome_unknown`. `settle_failure` looked for the cause of
  an abort only for a `conflict`, and restored that code only afterwards. Merges and update jobs share this code.
- **Fix:** It restores the code first.
- **Failed attempt:** Putting the cause's code into the committer's refusal. All three seeds still failed, because the job's status was not at fault.
- **Test:** `a_load_whose_job_misses_its_heartbeats_reports_no_conflict`.
