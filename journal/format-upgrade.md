# The upgrade to format 2

## Design

Only the head changed, so the upgrade is one takeover per branch, and every other object is decoded in both formats.

| Question | Options | Choice |
|---|---|---|
| What marks the upgrade as complete? | A state in a new root object; a flag in `main`; the order of the swaps | `main` is swapped last. Both releases read it at start, so no new object or state exists |
| How do concurrent upgrades agree on the ID? | Derive it from the head; swap `main` first; a create-only put | The marker of `main`. A derived ID would be equal for two copies that are upgraded separately |
| What about a head that an old server creates afterwards? A status call on an unused name does | Refuse it; upgrade it when read | Upgrade it. A refusal would stop listings and `gc` until someone ran the command again |

## Old servers that keep running

Safety needs only the swap: an old process cannot decode the new head, so it has no ETag to swap on. A clear error is
harder. The released code ignores a failed head read while it waits for a committer, so a process that last saw a held
role reports only `no committer answered within 22 s`, for every later write.

The released binary, three servers, 48 writers on two branches:

| Step added | Result |
|---|---|
| A vacant head of format 1 for 0.5 s before the new head | Under load, every error names the format. Acknowledged writes lost: 0 of 2,377 to 4,384 in each of four runs (`s3` profile twice, no latency, a directory). The upgrade took 1.1 to 2.8 s. An *idle* committer reads no head, missed the vacancy, and timed out without the cause |
| Wait up to 4 s for the committer to release its role | The idle committer reports the format at once. The upgrade takes 3.2 s then, and 10.9 s under load, still without a loss |

An idle server that was not the committer, and last saw the role held, still times out on writes; its reads name the
format. Only a change to the released code could fix that.

The swap races a committer that swaps continuously. Finishing its intents between the get and the swap adds a round trip to that race, so only the first try does; a committer that wins it is running, and its senders resend.
