# A Python test of a refused write failed at random

- **Found by:** a model developer, in a parallel run of the client's tests.
- **Symptom:** `test_refusal_leaves_the_write_id_free_and_spares_a_replay` got `write_id_fenced`.
- **Cause:** The test was wrong. It used the proxy that drops a fifth of the replies, and after a lost reply the client must fence the write ID
  before it reports a refusal.
- **Fix:** It connects to a server directly. Its assertions are unchanged.
