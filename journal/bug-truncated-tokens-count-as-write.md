# A rescan called truncated tokens a write

**Found by** a model tester of backups.

**How it showed.** `backup --rescan` said that the copy had been written to.

**Cause.** It compared the hash of the object without checking its checksum.

**Fix.** Tokens that fail their checksum are `damaged`, and a rescan replaces them.

**Cost.** None.

**Test.** `truncated_tokens_of_a_copy_are_damage_that_a_rescan_repairs`.
