# A shortened list of conflicts kept its cursor

**Found by:** model testers of the clients and of merges.

**Symptom:** Paging through a merge's conflicts over MCP skipped those that the output limit had removed.

**Cause:** Only a top-level `next_cursor` was removed, and an error has its cursor in `details`.

**Fix:** Shortening a list removes every cursor outside the lists.

**Tests:** `shortened_conflicts_have_no_cursor` in `crates/zograph-cli/src/mcp/truncation.rs`.
