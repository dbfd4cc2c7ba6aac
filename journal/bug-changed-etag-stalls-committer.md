# A copy of the head onto itself stalled its committer for 30 s

**Found by** a model tester of progress.

**How it showed.** On a store whose ETags are not content hashes, an in-place copy of the head made the next commit answer 504.

**Cause.** The head tracker learned the new ETag, but the publisher kept its own copy of the head with the old one.

**Fix.** Each swap takes the tracker's ETag if the bytes are equal, as a takeover does.

**Test.** `a_committer_follows_a_new_etag_of_its_unchanged_head`.
