# A replica without a route to the store delayed every claim

**Found by** a model tester of load and faults.

**How it showed.** Every write to an idle branch took 0.8 s longer while its first replica could not reach the store.

**Cause.** `offer_role` asked any replica that answered a ping, and remembered no timeout.

**Fix.** An offer that times out starts the probe that reads use, and a replica gets no offer until it has passed one.

**What remains.** A server that has not yet read from that replica waits once.

**Test.** `a_replica_without_a_route_to_the_store_delays_only_one_claim`.
