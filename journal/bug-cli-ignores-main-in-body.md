# `zograph commit` wrote to another branch than the one in its body

- **Found by** a model tester of the clients.
- **Symptom.** With `--branch feature` and `"branch": "main"` in the body, the commit went to `feature`. `zograph read` did the same.
- **Cause.** The check that the two agree saw the body after its defaults were filled in.
- **Fix.** It reads the field as written.
- **Cost.** The body is scanned a second time.
- **Test.** `a_body_that_names_main_conflicts_with_another_branch`.
