# The stream of a revoked token ended without its error

- **Found by:** a model reviewer of access control.
- **Symptom:** The body was aborted without the error line or batch that other failures have.
- **Cause:** The check of the token did not know the format.
- **Fix:** The response carries its encoder of errors.
- **Cost:** In Rust, `EncodedStream` is a struct instead of an alias.
- **Test:** `stream_of_revoked_token_ends_with_the_error_in_its_format`.
