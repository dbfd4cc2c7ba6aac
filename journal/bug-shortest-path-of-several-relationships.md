# shortestPath() accepted several relationships

- **Found by:** a model tester of queries.
- **Symptom:** Paths that were not shortest, or that repeated a relationship.
- **Cause:** Each relationship was searched by itself.
- **Fix:** The pattern is refused, as in openCypher.
- **Cost:** None.
- **Test:** `a_shortest_path_of_several_relationships_is_refused` in `crates/zograph-query/tests/query/shortest_paths.rs`.
