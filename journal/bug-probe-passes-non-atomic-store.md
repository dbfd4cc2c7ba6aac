# The start-up check passes a store that rarely ignores a condition (a stated limit)

- **Found by:** The developers, while they tested [stores](store-backends.md).
- **Symptom:** A server starts behind a proxy that removes the condition of every 100th conditional put. Two committers can then both win a swap.
- **Cause:** The check is a finite sample of puts.
- **Why no check is complete:** For any number of probes, a store exists that answers all of them correctly and ignores the next condition.
  More probes only lower the rate that goes unnoticed, and delay every start.
- **Test:** `test_store_that_ignores_conditions_is_refused` covers a store that ignores every condition.
