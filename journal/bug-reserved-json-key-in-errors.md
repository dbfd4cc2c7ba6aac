# Errors, job results and the command line changed a map with the private key of serde_json

**Found by** a model tester of values.

**How it showed.** `{"$serde_json::private::RawValue": "12"}` became 12 in the rows of a failed `expected_rows`, in the result of a write on the
command line, and in `-p`.

**Cause.** The [first fix](bug-reserved-json-key.md) covered only parameters and results. Every other decoder of user data still used
`serde_json::Value`.

**Fix.** The decoder is in `zograph_commit::json`. Error details, job results, the command line and the replies of MCP use it. The MCP library decodes
a call itself, so one that it would change is refused.

**What remains.** The command line refuses a write with such a parameter before it sends it, because a `RawValue` cannot hold one.

**Cost.** MCP parses each call once more.

**Test.** `the_private_key_of_the_json_library_is_kept_in_results_and_errors`, `a_malformed_call_keeps_its_id`.
