# On MinIO a stale committer replaced a lost head

**Found by** a model tester of the operator's tools.

**How it showed.** A committer was paused and replaced, and the head was lost. On resuming it created the head from its old state: five
acknowledged commits vanished, and `verify` passed.

**Cause.** MinIO 2025-01-20 tests `If-Match` only if the key exists. S3 answers 404. The start-up check did not try a missing key.

**First fix.** The check sends such a put. Unless the store rejects it, every `Store::swap` with an ETag first gets the object, and is not sent if that is
missing or if the get took 2 s more than twice the previous one, as after a pause. A fixed 2 s stopped every commit on a slower store. That covers heads, tokens and a backup's state. Refusing the store would be
complete, but would stop every user of that MinIO release.

**What that left.** A put that has left the process, is delayed across a takeover, and arrives after the head is lost. Its response does not say
whether it replaced an object, so no client can detect it. Nor can a later process: if a hedge of that swap had won, the store is byte for byte one
into which an operator has put an earlier head back, which must be served. The intents of later epochs exist in both cases.

**Cost.** One more put at start-up. On such a store, one get before each swap.

**Tests.** `a_swap_does_not_create_a_lost_object_on_a_store_that_would`, `a_swap_is_not_sent_long_after_its_check_of_existence`.

**Second fix.** Since no client can close that gap, the store is refused unless the operator passes `--allow-unsafe-if-match`, which keeps the first fix.
The probe used to treat three errors like the defect. That would now refuse a correct store, so it retries until it has a definite answer, or
reports the store's error. Tests: `a_store_that_applies_if_match_to_a_missing_key_is_refused_despite_errors`, `test_delayed_swap_does_not_replace_lost_head`.
