# Huge errors of jobs made every `gc` fail

- **Found by:** A model tester of limits.
- **How it showed:** Three refused updates stored statuses of 112 MB each, and `gc --all-branches` then failed with
  `throttled` for good.
- **Cause:** An error quoted a name of 16 MB in full, its job stored it, and the collector held one block of every run
  of statuses at once.
- **Fix:** An error keeps at most 32 KiB of its message and 6 MiB of details. The collector reads one run of statuses at
  a time and deletes any status of over 8 MiB. If even one does not fit its memory, it leaves the statuses and collects
  the rest.
- **Cost:** A longer message loses its middle, and a detail that is a longer string is omitted.
- **Test:** `job_stores_a_bounded_part_of_a_huge_error`,
  `huge_status_of_an_earlier_release_stops_no_collection_and_is_deleted`.
