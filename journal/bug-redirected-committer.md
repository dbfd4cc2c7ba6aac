# A server acknowledged commits that only a copy of the store had

- **Found by:** a model that reviewed [the proof of a common store](bug-peer-on-copied-store.md).
- **Symptom:** The committer's endpoint moved to a copy. A server of the original acknowledged 31 commits in 10 s, and the original had none.
- **Cause:** Peers prove their store when they connect, and compared heads only in the background. No reply depended on the receiver's own store.

The second option below [replaced the chosen one](bug-unchecked-moved-endpoint.md), and the first has since [replaced that](bug-busy-committer-on-copy.md).

## What is possible

A copy can equal the original in every byte, ETag and modification time, so the committer cannot notice the move. Take two runs that differ only in whether its
endpoint moves between an intent's put and the swap. The sender receives the same messages in both, and its store is the same until the swap. **So only a read after the swap tells
them apart, and an exact check costs each commit a round trip.** Likewise, a sender whose own endpoint has moved to an up-to-date copy finds no difference by any read before its commit.

A swap succeeds in a copy only if the copy has the committer's latest head. So the head must have stayed unchanged from its copying until the move. Only the first swap after such a
pause, a *resumption*, needs a check. The code takes 250 ms as the least time for that, as it does for restores. The first swap of an epoch counts too.

## Options

| Option | Cost | Misses |
|---|---|---|
| Read the head after every reply | 23 to 56 ms for each commit. The gets of 400 senders exceed S3's rate for one key | Nothing |
| Read the head after the reply of a resumption | The same latency for each commit to a quiet branch, and for the slowest ones of a failover. When built, its gets made two fault tests fail | A copy that lags by under 250 ms |
| The committer compares the modification time of an object after a pause | One overlapped get | Replication and snapshots, which keep that time. Not built |
| The sender puts a nonce, which the committer reads | A put for each commit | A move before the swap. Not built |
| **The sender reads the resumption's intent while the swap is in flight** | One call and one get of one byte for each sender and resumption, and no latency | See below |

Each reply names the last resumption. A sender that has not found its intent reads the head before it passes the reply on, which is exact. That happens once for each
sender after a slow swap on a busy branch, because it asks for the intent only if its last reply had a new resumption. A mismatch gives `outcome_unknown`, and then `damaged`.

## What remains

- The endpoint moves between one intent's put and its swap, or a copy follows the head within 250 ms. Commits are then acknowledged until the sender next reads the head:
  after its second reply in the first case, and within 10 s in the second.
- The sender's store does not answer for 1 s. That is no evidence of a copy, and a server without a route to the store should keep forwarding writes.
- A sender whose own endpoint has moved commits one write in the original, which it no longer acknowledges. If the branch never pauses, it acknowledges them for up to 10 s, and the original has them.

**Tests:** `test_commit_is_not_lost_if_committer_is_redirected_to_copy` and `a_commit_that_is_not_in_the_store_of_its_sender_is_not_acknowledged`.
`test_server_that_is_redirected_to_copy_does_not_commit_in_original` and `test_commit_is_not_lost_if_committer_is_redirected_before_swap` are expected to fail.
