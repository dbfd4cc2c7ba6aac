# A load with many inline inputs never starts

- **Found by:** A model tester of limits.
- **Symptom:** `POST /v1/loads` with 600 small inputs answered 504 on every attempt, with the latency of S3.
- **Cause:** The request stored its inputs one at a time before it opened the job.
- **Fix:** It stores 64 at once.
- **Cost:** None measured.
- **Test:** `load::uploads::the_inputs_of_a_request_are_stored_concurrently`.
