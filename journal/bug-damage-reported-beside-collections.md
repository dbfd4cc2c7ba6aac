# `verify` and reads reported damage beside collections

**Found by** a model tester of branches and collections.

**How it showed.** With no retention and a slow link, both named objects that "do not exist" in an intact database.

**Cause.** After a fixed number of attempts, the last error was returned, although each attempt had missed another collected object.

**Fix.** No later head reaches a collected object, so only damage repeats. If the last attempt misses a new object and the bounds have risen
meanwhile, the error is `unavailable`. A verification that a collector overtakes reports the problems that two passes share.

**Cost.** One more read of the head before such an error.

**Test.** `a_verification_that_collections_overtake_reports_no_damage`, `a_read_that_collections_overtake_reports_no_damage`.
