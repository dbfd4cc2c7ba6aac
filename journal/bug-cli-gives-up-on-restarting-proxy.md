# The command line gave up on a restarting proxy after 2 s

- **Found by** a model tester of the clients.
- **Symptom.** A stream or the poll of a job failed after 2 s of refused connections, although `--retry-timeout-s` was 60.
- **Cause.** The short timeout for a wrong URL applied to every request whose own attempts had not connected.
- **Fix.** It applies only until a server has answered the client once.
- **Cost.** None.
- **Test.** `a_server_that_has_answered_is_awaited_for_the_whole_retry_timeout`.
