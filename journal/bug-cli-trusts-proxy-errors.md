# The command line took a proxy's response for a refusal

- **Found by** a model tester of the clients.
- **Symptom.** `zograph commit` exited with 2 for a committed write after a proxy's 408, and with 2 instead of 3 if the body of a conflict was cut.
- **Cause.** Any 4xx without a complete error body of zograph counted as `invalid_request`, and as proof that the request had no effect.
- **Fix.** Only a whole error body whose code agrees with the HTTP status is a refusal. Any other response leaves the attempt undecided; 408, 429, 5xx and cut bodies are resent.
- **Cost.** A write that a proxy refuses takes a status call, and exits with 7 if the proxy refuses that too.
- **Tests.** `a_response_of_a_proxy_says_nothing_about_a_write` and `a_cut_error_body_is_a_lost_reply`.
