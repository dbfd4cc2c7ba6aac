# `gc` was quadratic in the tagged versions

- **Found by:** A model tester of the operator's tools.
- **How it showed:** With 70,000 tags of expired versions, a server with `--memory-mib 512` took 805 MiB, and was still finding merge bases
  after 40 s.
- **Cause:** Each pinned version was a root with one bit for every other root, and the search visited all pairs.
- **Fix:** Consecutive roots that differ only in each other share one set of ancestors. Between two points at which anything forks or merges,
  only the first and the last root take part in the search, since the others cannot be bases.
- **Rejected:** Lists of ranges in place of the sets. By calculation they are far larger for thousands of branches that have all been merged.
- **What remains:** The search is still quadratic in the existing branches and their merges.
- **Tests:** `the_reduced_order_has_the_bases_of_the_whole` and `tags_between_merges_add_no_boundary_roots`; on real processes,
  `test_gc_of_many_tags_stays_within_limit`.
