# Undecodable bytes load as U+FFFD

- **Found by:** A model tester of file formats.
- **Symptom:** A truncated UTF-16 file, or a Latin-1 byte under `--encoding shift_jis`, loaded with replacement characters. A UTF-8 file with a byte-order mark was decoded in the encoding of the option.
- **Cause:** `encoding_rs_io` replaces malformed sequences, and was told to strip the mark without obeying it.
- **Fix:** `transcoding.rs` decodes without replacement, and the reader refuses the line. A byte-order mark overrides the option.
- **Cost:** None measured.
- **Test:** `exact_values`: `undecodable_bytes_are_refused_with_their_line`, `a_byte_order_mark_overrides_the_encoding_option`.
