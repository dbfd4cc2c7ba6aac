# A server refused its own cursor

- **Found by:** a model tester of limits.
- **Symptom:** A page of the feed or a diff that ended at a key of 24 KiB of zero bytes had a cursor that got 414.
- **Cause:** The cursor held the encoded key, which doubles the bytes 0 and 1. HTTP/2 also took only 16 KiB of headers.
- **Fix:** A cursor above 32 KiB holds the key without escapes, so the longest has under 56 KiB. HTTP/2 takes 64 KiB, as HTTP/1.1
  does.
- **Cost:** An earlier release refuses such a cursor.
- **Test:** `crates/zograph/tests/database/page_limits.rs`; `test_cursor_of_long_key_is_accepted`.
