# The job of a revoked token committed

**Found by** a model tester of the documented gaps.

**How it showed.** A load with the mode `replace` committed 7 s after its token had been revoked, and deleted a row that the administrator had written since.

**Cause.** A token was checked when its request arrived, and while a read was open. A job outlives its request.

**Fix.** The database handle of a request carries a check of its token, which precedes every submission of a commit. So it covers jobs, merges without a job, and the preparatory commits of an import.
A job also checks twice a second and fails with `unauthenticated`. Its write ID is not fenced, so the same request commits under a new token. A compaction, collection or verification is cancelled.
An expiry has the effect of a revocation. `zograph load --store` bypassed the token altogether, and now gets the same handle as a request.

**Failed attempt.** Sending that load through the HTTP routes dropped its resource options, as a model tester of the fix found.

**What remains.** A write that was submitted before the token ended can commit, as before. The final resend of a closed job is not checked, because it can only return a receipt.

**Cost.** One more lookup in the token cache for each commit. A job cannot publish while its server cannot read the tokens; it retries for 120 s.

**Tests.** `job_of_a_revoked_or_expired_token_does_not_commit_and_can_be_resent`, `maintenance_job_of_a_revoked_token_is_cancelled`, `a_token_limits_a_load_that_opens_the_store`.
