# A slow job refuses the writes of its keys for over 10 s (open)

- **Found by:** The developer of the [fix for slow jobs](bug-slow-job-never-lands.md), as its cost.
- **Symptom:** Concurrent commits have invalidated three attempts of a job, and each took over 10 s. The writes of its keys are `throttled` for the whole fourth attempt. The last release delayed them by at most 10 s, and failed the job.
- **Cause:** A statement that is not row-local can only run again as a whole, so its lease must cover a whole attempt.
- **Possible fix, not tried:** Maintain joins incrementally, and lease only the last catch-up. A limit on the lease brings back the job that never lands.
- **Expected to fail:** `a_slow_job_delays_a_write_of_its_rows_for_at_most_10_s`.
