# Two kinds of text input stored other characters

**Found by** a model tester of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `--encoding ascii`, `é` was stored as `Ã©` | WHATWG makes `ascii` a label of windows-1252, in which every byte is valid | Those labels mean UTF-8, which contains ASCII and refuses other bytes | `ascii_is_not_read_as_windows_1252` |
| After a concatenation of CSV files without headers, a key started with a byte-order mark | Only a repeated header was checked for the mark | An unquoted mark at the start of a line is refused. An export quotes such a value | The refusals in `csv_input.rs` |

**Cost.** A value of the first column that really starts with the mark must be quoted.
