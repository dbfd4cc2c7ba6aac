# truncate() was wrong at a change of the offset

- **Found by:** a model tester who varied public bug reports of similar systems.
- **Symptom:** One day gave two groups if its midnight repeats, and an hour that starts in a gap ended after its argument.
- **Cause:** The result kept the argument's offset, and a skipped time moved by the whole gap.
- **Fix:** A day or a longer period starts at its first midnight, and a skipped start is the end of the gap.
- **Cost:** None.
- **Test:** `truncation_and_differences_respect_changes_of_the_offset` in `crates/zograph-query/tests/query/temporal.rs`.
