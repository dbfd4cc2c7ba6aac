# A backup failed once the tokens' audit log had 1,000 pages

**Found by** a model tester of backups.

**How it showed.** Every backup that copied a page failed with "the destination was emptied or replaced".

**Cause.** The check of the uploads took `access/audit/HASH` for a key with a shard, and from 1,000 objects on listed only the shards.

**Fix.** Only files and intents are listed by shard.

**Cost.** None.

**Test.** `a_backup_has_every_record_of_token_changes`.
