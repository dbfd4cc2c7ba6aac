# A regular expression that ends in a comment was refused

- **Found by:** a model tester of statements.
- **Symptom:** `(?x)a b #c` was an unclosed group.
- **Cause:** The comment took the anchor that is appended.
- **Fix:** A line break in verbose mode precedes the anchor.
- **Cost:** None.
- **Test:** `a_regular_expression_can_end_in_a_comment` in `crates/zograph-query/tests/query/expressions.rs`.
