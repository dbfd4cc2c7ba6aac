# A load counted one created node too few

- **Found by:** A model tester of loads, beside restores and other loads.
- **Symptom:** `created_node_count` and `counts.updated` were each 1 too low. The rows were right.
- **Cause:** After another load, the committer cannot read the version that the plan was checked against, and took a node with its initial
  value for a missing one. If an earlier check had already found it, it was subtracted again.
- **Fix:** In that case the loading process, which has that version, catches up again.
- **Cost:** One more attempt to publish. No attempt guesses: since loads land through the rebase loop, a committer without that version
  always asks for a catch-up.
- **Test:** `a_load_does_not_subtract_an_endpoint_twice_if_another_load_writes_it_again`.
