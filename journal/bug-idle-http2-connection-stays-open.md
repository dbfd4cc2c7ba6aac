# Idle HTTP/2 connections stayed open and delayed the exit

**Found by** two model testers. A connection whose client acknowledged pings was open after 150 s, and one whose client
did not read delayed the exit of an idle server by 24.5 s.

**Cause.** hyper has no idle timeout for HTTP/2, and its graceful shutdown waits for the acknowledgement of a ping.

**Fix.** A connection counts its requests until their last frames are written. After 120 s without one it sends GOAWAY,
and after a GOAWAY it closes once it has had none for 1 s.

**Cost.** Such a connection still delays the exit by 1 s, and longer [just after a large response](bug-exit-truncates-http2-response.md).

**Tests.** `http2::idle_connection_is_closed_although_its_client_answers_pings`,
`http2::exit_waits_for_an_unsent_response_but_not_for_an_idle_connection`.
