# The standby did not replace a paused committer

**Found by** the simulator's `committer-pause`, seed 0, after changes of the read path had changed its schedule.

**How it showed.** The slowest commit took 1,130 ms, against a limit of 900. The second successor took over after 792 ms of silence, which includes its delay of 500 ms for the standby.
The standby was running and reading the head, and made no probe put and no swap. Seeds 1 to 5 took 504 to 678 ms.

**Open.** The cause is not known, and no fix was tried. Before those changes, seed 0 took 829 ms, and 17 other seeds of two builds took under 650 ms.
The standby's heartbeat timeout may have been raised by one late heartbeat, or its witnesses may not have answered. Logging its `Link` and `Evidence` in `apply_takeover_rule` would tell.

**Test.** `pause_of_the_committer_delays_requests_briefly`, an expected failure.
