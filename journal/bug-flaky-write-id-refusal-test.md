# A Python test of a refused write failed at random

- **Found by:** a model developer, in a parallel run of the client's tests.
- **Symptom:** `test_refusal_leaves_the_write_id_free_and_spares_a_replay` got `write_id_fenced`.
- **Cause:** The test was wrong. It used the proxy that drops a fifth of the replies, and after a lost reply the client must fence the write ID
  before it reports a refusal.
- **Fix:** It sends the refused write to a server directly, and the others through the proxy. Its assertions are unchanged.
