# Readers never started followers in a restored database

**Found by.** A tester of the operator's tools.

**Symptom.** On a database restored by `backup` and then written, readers of an idle branch kept reading a head that the store
throttled.

**Cause.** Readers do not claim the role in a backup, since that would end its series. The test for that was the database's ID, which
marks a copy for good.

**Fix.** They claim it once the copy has been written.

**Cost.** None.

**Test.** `readers_start_a_committer_in_a_restored_database_too`.
