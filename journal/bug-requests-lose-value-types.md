# Requests changed when they were encoded again

- **Found by:** model testers of the clients and of the core.
- **How it showed:** `zograph commit` stored `{"$bytes": ...}` as text in a string column and dropped repeated columns, and its resend of an HTTP body got `write_id_reused`. A forwarded
  read found a row where a local one failed. MCP deleted the branch `123`, and after lost replies asked the status of a write on `main`, and reported "not committed".
- **Cause:** `Value` had only the plain JSON form of responses. The client passed each write through a JSON map, and took a `branch` or `write_id` of another type for absent.
- **Fix:** `encode_request_json` writes the typed forms, for the command line and for forwarding. The client keeps the fields as text, and refuses a `branch` or `write_id` that is not a string.
- **Cost:** A typed write of the earlier command line has another digest, so its resend by this one gets `write_id_reused`.
- **Tests:** `typed_values.rs` of the end-to-end tests, and `a_deletion_with_a_number_as_branch_or_write_id_is_not_sent`.
