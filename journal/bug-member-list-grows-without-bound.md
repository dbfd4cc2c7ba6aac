# The member list could grow without bound

- **Found by:** a model tester, by reading. It was reproduced on the list's state machine, and not on real processes.
- **How it showed:** With ten new addresses a second that fail, no failed member was ever removed once the list had 100 entries.
- **Cause:** A suspected member stayed for 0.2 s for each entry, failed ones included. Above five failures a second, that time grew faster than it passed.
- **Fix:** Members read the list at least once a minute, so the time is at most 2 minutes.
- **Cost:** Above 600 active members, the gets of the list grow with their number: 33 a second for 2,000, instead of 10.
- **Test:** `the_list_is_bounded_while_ten_new_members_fail_each_second`.
