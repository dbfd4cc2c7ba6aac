# A copy accepted a token that was revoked before its backup began

- **Found by:** A model tester of the operator's tools.
- **How it showed:** A token was created on the copy during the backup. The backup exited with 0, and the copy kept its
  old list.
- **Cause:** The replacement of the tokens is conditional on their old contents, and its failure was ignored.
- **Fix:** The backup reads the destination's tokens again just before it publishes, and refuses the destination if they
  have changed. It also fails if the publication has not replaced them.
- **Cost:** Two gets. If the tokens change between the two, the failed backup has replaced the branches, and its error
  says so.
- **Test:** `backup_fails_if_a_change_of_the_tokens_of_the_copy_keeps_it_from_replacing_them`.
