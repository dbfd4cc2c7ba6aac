# A job's commit that needed a new plan stopped other writers

**Found by** the benchmark of SCIP imports, where a large import throttled the indexers for a minute, and then by reading the code.

**How it showed.** On virtual time, a write that read a busy range for 3 s and then asked for a new plan delayed that range's writers by 3.1 s.

**Cause.** The refusal was validated like any outcome. It lost to the writers, reserved what it had read, and was evaluated again with
the same result. A load tries up to ten times.

**Fix.** Later commits cannot make a plan current again, so such a refusal depends only on its write ID.

**Test.** `a_slow_write_that_needs_a_new_plan_delays_no_write_to_what_it_has_read`.
