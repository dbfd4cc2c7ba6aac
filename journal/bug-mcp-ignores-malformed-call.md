# MCP never answered a call with invalid JSON

**Found by:** a model tester of the clients.

**Symptom:** A call with half a surrogate pair, `1e999`, `NaN` or 200 levels of nesting got no response.

**Cause:** The MCP library skips a line that `serde_json` refuses.

**Fix:** A filter on stdin recovers the ID of such a request, and the call is answered with `invalid_request`.

**Cost:** Each message is parsed twice.

**Tests:** `a_malformed_call_keeps_its_id` in `crates/zograph-cli/src/mcp/input.rs`, and
`a_call_with_invalid_json_is_answered` in `crates/zograph-cli/tests/end_to_end/mcp.rs`.
