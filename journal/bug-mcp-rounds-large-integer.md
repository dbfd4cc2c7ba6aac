# MCP rounded an integer beyond 64 bits

**Found by:** the model that fixed the same fault in commits and loads.

**Symptom:** An argument such as 18446744073709551617 was sent on as a rounded float, which a `float64` column accepts.

**Cause:** The MCP library parses a call before the server's check of integers can see its text.

**Fix:** The filter on stdin makes that check, and the call is answered with `invalid_request`.

**Tests:** `a_malformed_call_keeps_its_id` in `crates/zograph-cli/src/mcp/input.rs`.
