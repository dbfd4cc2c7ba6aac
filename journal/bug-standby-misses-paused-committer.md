# The standby did not replace a paused committer

**Found by** the simulator's `committer-pause`, seed 0, after changes of the read path had changed its schedule.

**How it showed.** The slowest commit took 1,130 ms, against a limit of 900. The second successor took over after 792 ms of silence, which includes its delay of 500 ms for the standby.
The standby was running and reading the head, and made no probe put and no swap. Seeds 1 to 5 took 504 to 678 ms.

**Cause.** The standby's link showed no silence for 0.7 s after the pause. `Link::record_response` ends the silence at any response, also while a heartbeat call is pending, and the
next call starts only at that one's timeout of 0.8 s. The silence is from a log; the response that ended it was not identified.

**Fix.** A successor always has a call for a heartbeat pending, so each of its checks starts the silence if none is running.

**Test.** `pause_of_the_committer_delays_requests_briefly`, with its original seed and limit.
