# An exit truncated a response over HTTP/2

**Found by** a model that reviewed [the closing of idle connections](bug-idle-http2-connection-stays-open.md), which
introduced the fault. After SIGTERM, a client on a link of 400 KB/s received 0.46 MB of a response of 2 MB.

**Cause.** A request stopped counting once its frames were in the kernel's send buffer. The socket was closed 1 s later,
the client's next WINDOW_UPDATE drew a reset, and the kernel discarded the rest.

**Fix.** A connection whose client does not acknowledge the GOAWAY stays open until its written bytes would have left at
16 KiB/s, for at most 30 s after the last. The length of the send queue would be exact, but reading it needs unsafe code.

That still cut off a slower client, and a model tester of the operator's tools lost 1.9 of 2 MB when the client acknowledged the GOAWAY before
the response was written: hyper then closes the socket itself. Now each frame that a closing connection receives keeps it open for 10 s more, and hyper's
shutdown reads on until the client has closed too. Waiting without a limit after the first frame let a silent client delay the exit by 24.5 s.

**Limits.** A slow client that sends nothing for that long cannot be told from one that never reads its idle connection.

**Cost.** A client that does not read its idle connection delays an exit by up to the request timeout if it has just
received 400 KB or more. One that ignores the end of its connection delays it by 11 s, or by 24.5 s if it keeps sending pings.

**Tests.** `http2::exit_delivers_a_response_that_is_still_in_the_send_buffer`, `http2::exit_waits_for_a_client_that_still_sends_frames`,
`http2::exit_waits_for_a_client_that_has_acknowledged_the_goaway`.

**Expected to fail.** `http2::exit_delivers_a_response_to_a_client_that_is_silent_for_20_s` shows what remains.
