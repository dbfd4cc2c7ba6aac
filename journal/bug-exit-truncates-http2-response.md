# An exit truncated a response over HTTP/2

**Found by** a model that reviewed [the closing of idle connections](bug-idle-http2-connection-stays-open.md), which
introduced the fault. After SIGTERM, a client on a link of 400 KB/s received 0.46 MB of a response of 2 MB.

**Cause.** A request stopped counting once its frames were in the kernel's send buffer. The socket was closed 1 s later,
the client's next WINDOW_UPDATE drew a reset, and the kernel discarded the rest.

**Fix.** A connection whose client does not acknowledge the GOAWAY stays open until its written bytes would have left at
16 KiB/s, for at most 30 s after the last. The length of the send queue would be exact, but reading it needs unsafe code.

**Cost.** A client that does not read its idle connection delays an exit by up to the request timeout if it has just
received 400 KB or more.

**Tests.** `http2::exit_delivers_a_response_that_is_still_in_the_send_buffer`.
