# The cost of a merge grew exponentially with criss-cross rounds

- **Found by** a model tester of branches. With six branches and six rows, a merge took 13 s in the eighth round.
- **Cause:** the base of the bases was opened, and each row of it computed, once for every path to it.
- **Fix:** a merge opens each set of common ancestors once per level, and computes a row once in each.
- **Tests:** `schema_merges/several_bases.rs`: `six_branches_merge_crosswise_at_a_bounded_cost`.
