# Merges continued after their request, without a slot

- **Found by:** a model tester of limits.
- **Symptom:** One client that sent dry runs with a timeout of 10 ms, one after another, aborted a server with `--max-requests 4`.
- **Cause:** Every merge ran in a detached task that did not hold the permit of its request.
- **Fix:** A dry run stops with its request, unless the client has received the ID of its job. Every detached merge, update and
  index build keeps the permit.
- **Cost:** Running jobs count against `--max-requests`.
- **Test:** `crates/zograph-server/tests/http/detached_work.rs`; `test_dry_run_stops_at_its_timeout`.
