# A stream of the command line waited 35 s for a paused server

- **Found by** a model tester of the clients.
- **Symptom.** With one of two servers paused, `zograph query --format jsonl` waited for the whole request timeout.
- **Cause.** Streams are sent as one copy, outside the code that probes a silent server.
- **Fix.** A stream that is waiting probes its server. After 2 s without an answer, it continues on another server that answers.
- **Cost.** Up to four probes a second while a stream waits, with several servers.
- **Test.** `a_stream_leaves_a_frozen_server`.
