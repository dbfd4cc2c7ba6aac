# A stream never advanced if each read was cancelled

- **Found by:** a model reviewer of streams.
- **Symptom:** After 30 s without a read, `read_rows` under a short timeout never returned.
- **Cause:** The restart of the query was part of the dropped future.
- **Fix:** It is a task of the stream.
- **Cost:** None.
- **Test:** `a_stream_restarts_although_each_read_is_cancelled`.
