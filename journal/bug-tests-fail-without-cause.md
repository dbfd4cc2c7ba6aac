# Tests could fail without a fault of the system

**Found by** a model audit of the tests. `test_simultaneous_forks_do_not_delay_commits` had failed on a busy machine; the others were found by reading.

| Cause | Fix |
|---|---|
| Tests that measure time shared their cores with nine others | They have the marker `exclusive`, and CI runs them one at a time. Their limits are unchanged |
| The benchmark asked once for the committer, and a busy server may not report its metrics within 1 s | It asks again for 30 s |
| A server of another test could get the port of a killed one, to which clients still send | Each cluster of the benchmark has its own loopback address |
| The fault tests ran on [MinIO](bug-two-heads-with-one-sequence-on-minio.md), and so skipped the brownout | They run on the emulator and on SeaweedFS |

Not changed: a benchmark fails if the machine stalls for so long that no fault fits into its run, and `with-s3-server` frees its ports before the server binds them.

The property test of the memory budget had no seed, and failed once. It required every reservation that fits to be granted, but its input had refused one holder three times, which by design keeps the
class for that holder. The test now has a seed. A first replacement accepted that refusal after any three others, which a reviewer found too weak. It now accepts it only for the start of a large
request or write, after three refusals of one holder in that class, and the failing sequence is a test of its own.

The check of the OpenAPI document failed once in CI, after it had passed on the same tree. Its generator takes values from earlier responses, so a seed does not fix the requests. It asked the feed for the
version after the latest with `wait_s=10`, and its own timeout was 10 s. The server was right to wait. The feed's timeout is now the clients' 35 s, above its longest wait of 20 s. A reviewer rejected that timeout for all operations as less strict. The generator's health check of its own
speed is off, and `hypothesis` is pinned. With 35 s for all operations, 24 seeds passed beside other load.
