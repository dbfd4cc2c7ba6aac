# Idle connections and those of peers exhausted the file descriptors

**Found by** a model tester of load and overload.

**How it showed.** With `ulimit -n 1024` and 100 servers, 760 idle connections made the committer accept no connection for 120 s.

**Cause.** Only clients' connections counted in the limit of three quarters of the descriptors. Those of peers exceeded the last quarter, and a failed
`accept` closed nothing.

**Fix.** The kernel gives a new socket the lowest free descriptor, so its number shows how many are in use, for any purpose. From three quarters of the
limit, and after a failed `accept`, a new connection closes the two oldest. Clients keep at least an eighth of the limit.

**What remains.** A server whose peers alone need more descriptors than its limit still needs a higher limit.

**Cost.** A server with many peers closes idle connections of clients sooner.

**Test.** `test_idle_connections_yield_their_descriptors_to_new_ones`.
