# A killed `check-store` made every `gc` on SeaweedFS fail

- **Found by:** a model tester of the operator's tools.
- **How it showed:** `gc` exited with 5, "the store does not list keys in order". On any store, the objects of the check stayed for good.
- **Cause:** The check stores keys that SeaweedFS lists out of order under `probes/`, which every collection lists, and which it cleaned only of single probes.
- **Fix:** That listing accepts any order, and the objects of a check are deleted after an hour too.
- **Cost:** None.
- **Test:** `the_objects_of_an_interrupted_check_are_found_in_a_listing_that_is_out_of_order`, `later_start_ups_delete_abandoned_probes`.
