# A silent connection delayed the exit of a server with TLS

**Found by** a model tester of the core.

**How it showed.** An idle server took 10 s to exit, and kept its committer roles meanwhile.

**Cause.** A connection watched for the signal to close only after its handshake.

**Fix.** The signal also ends a handshake.

**Test.** `an_unfinished_tls_handshake_does_not_delay_the_exit`.
