# A server whose stderr was not read stalled reads on every server

**Found by.** A tester of progress.

**Symptom.** The stderr pipe of the follower that served reads was full. After four slow requests, every query through the healthy
servers failed after 22 s.

**Cause.** Request threads wrote the log themselves, so each line blocked one for good. Heartbeats run on other threads, so the
follower seemed healthy.

**Fix.** A thread of its own writes the log from a bounded queue, and counts what it drops. A follower also [checks the
store](bug-follower-without-store.md) through its request threads, so it leaves if anything else blocks them.

**Cost.** A process that is killed or aborts loses the lines that are still queued. An exit waits up to 1 s for a stalled stderr.

**Test.** `an_output_that_is_not_read_blocks_neither_a_writer_nor_the_exit`.
