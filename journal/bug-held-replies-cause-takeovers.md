# A committer was replaced while it held replies for their turn

**Found by** a model tester of progress.

**How it showed.** 95 servers claimed one row at once, on a branch without a standby. 20 such rounds had 12 takeovers, with no fault.

**Cause.** A held reply did not count as pending, so the publisher sent no heartbeat swaps, and the waiting senders saw a stalled head.

**Fix.** The committer's count of pending requests includes held replies.

**Cost.** Up to four swaps a second while replies are held and nothing commits.

**Test.** `a_committer_that_holds_replies_is_not_replaced`.
