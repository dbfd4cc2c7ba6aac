# A retention change or a cancellation was refused after it had taken effect

- **Found by** model testers of the commit protocol and of the operator's tools.
- **Symptom.** `POST /v1/retention` answered `unavailable` with the new retention stored, and the next `gc` deleted history.
  `DELETE /v1/jobs/ID` answered `store_denied` for a job that it had cancelled.
- **Cause.** Both handlers read the store again after their change, and returned the errors of those reads unchanged.
- **Fix.** Such an error is `outcome_unknown`, with the write ID or the job's ID. A replay of the retention change repeats the later steps.
  Tags and pins now take their answer from the committer's reply. An undecided opening of a job names its write ID too, and a failed
  deletion of uploaded parts is `outcome_unknown`.
- **Cost.** None.
- **Tests.** `a_retention_change_is_not_refused_after_it_is_stored`, `job_cancellation_has_one_outcome` and
  `a_failed_deletion_of_uploaded_parts_has_an_unknown_outcome`.
