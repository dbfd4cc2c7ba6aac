# A graceful restart of MinIO was reported as `store_denied`

- **Found by** a model tester of the operator's tools.
- **Symptom.** After SIGTERM to MinIO, reads failed with "invalid store configuration", and `backup`, `gc` and `verify` exited with 5 without a retry.
- **Cause.** MinIO answers its requests in flight with 499, and every unlisted 4xx counted as a configuration error.
- **Fix.** Statuses from 452, which no standard assigns, are `unavailable`.
- **Cost.** None.
- **Test.** `only_no_such_key_means_a_missing_object`.
