# An object that landed under an archived name was never deleted

**Found by** a model tester of branches and collections.

**How it showed.** A killed fork of a deleted branch left a file with that branch's rows.

**Cause.** A collection never visited an archived name, and a put can land after its process has died.

**Fix.** `gc --all-branches` lists `intents/` and `data/`, at most one page for each unarchived name, and visits a finalized name that has more than
its one object.

**What remains.** An archived name with too many commits to be finalized needs `gc --branch`.

**Cost.** If any name is archived, about one request for each 1,000 objects of small branches, and two for each large branch.

**Test.** `a_collection_deletes_an_object_that_lands_under_an_archived_name`.
