# A server answered nothing for up to 10 s after its store had returned

**Found by** a model tester of the [confirmation of replies](bug-busy-committer-on-copy.md).

**How it showed.** One server's store requests were lost for 13 s while it forwarded writes. Requests that began after the fault waited for up to 10 s.

**Cause.** Every request waited for one lost get of the tokens. The gets that confirm replies had emptied the retry budget, so it got no hedge. With a budget, its later hedges were still seconds apart.

**Fix.** While a read of the tokens is unanswered, another starts every second, outside the budget. The first result counts, with its own start time.

**Cost.** One read of the tokens a second for each server during an outage.

**Test.** `request_after_an_outage_does_not_wait_for_a_lost_read_of_the_tokens`.
