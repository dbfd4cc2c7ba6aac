# Decided conflicts waited for their turn until they timed out

**Found by** a model tester of the commit protocol.

**How it showed.** On a store with one swap a second, 39 of 127 writes by 30 clients of one row ended in `outcome_unknown` after 22 s,
although each conflict was published after a second. A write that was repeated after a takeover did the same on `s3`.

**Cause.** The queue of losers was bounded by its length, which assumed the latency of S3.

**Fix.** An attempt states what is left of its request's timeout, and a held reply is released 7 s before that ends.

**Cost.** A new field in the peer protocol and in submissions. Clients beyond those that can win in 15 s have no fixed order.

**Tests.** `no_reply_waits_for_its_turn_until_the_request_timeout` and
`a_write_that_is_repeated_after_a_takeover_waits_only_for_its_remaining_time`.
