# A killed compaction lost nearly all its work

- **Found by:** A model tester of backups and maintenance.
- **How it showed:** After a kill at 70%, the next compaction wrote 75% or 100% of the rows.
- **Cause:** A unit is published in key order, but each range queued for a core when its task first ran, which on
  several threads is any order.
- **Fix:** Each range joins the queue before its task is spawned.
- **Cost:** None.
- **Test:** `compactor_keeps_most_of_its_work_in_whatever_order_its_tasks_start`.
