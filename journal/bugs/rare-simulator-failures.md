# Five rare failures in a long run of the simulator

- **Found by:** `zograph-sim --seed 5000000` on the release candidate of 0.3.0, stopped after about 78,000 seeds, of which 42 failed. The 300 seeds of the test suite show none, and the long run came too late for fixes.
- **`rows_expired` on a new commit** (seed 5077567), in 34 runs. Guess: the server's own resend finds its first attempt after the version has expired.
- **A compaction that never ends** (5022477). It began at 1.3 s, and its standby gave up on an injected HTTP 400 at 9.4 s. Every other call was answered.
- **Idle servers that keep sending requests** (5024005), in 5 runs.
- **A final intent that a collection leaves** (5021897).
- **A refused load** (5068104). Either the check of the definition or the model is too strict.
- **Tests:** the last five of `crates/zograph-sim/tests/sim/seeds.rs` are expected to fail. Any change of the schedule can make such a seed pass without a fix.
