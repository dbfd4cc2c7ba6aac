# MCP stored the last of two values of one column

**Found by** a model tester of the clients.

**How it showed.** The tool `commit` stored the row `{"n": 1, "n": 2}`, which the HTTP API and the command line refuse.

**Cause.** The MCP library parses the arguments into a map.

**Fix.** A call with a repeated key gets an error before the library reads it.

**Cost.** Each call is parsed once more.

**Test.** `a_malformed_call_keeps_its_id`.
