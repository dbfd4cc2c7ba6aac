# Refused and undecided writes

## Problem

A committer published a write and crashed. Its successor could not read the intents, because the store answered 403, and gave that error
to every waiting request. The sender took any error outside a list of three codes for a decision, so the client got 400 for a committed
write. A merge refused that way released its pin, and `gc` could then delete committed data.

## Options

| Option | Verdict |
|---|---|
| Add the code to the list | The next new error would be a false refusal again |
| Treat every error after a first attempt as unknown | A conflict after a takeover would never be answered |
| Make the reply say whether it is a decision | Built |

`Reply::Decided` is an outcome on a published state, whose write-ID index covers all earlier attempts. `Reply::Declined` speaks only for its own
attempt. A failure to load the state, a full queue and every store error are declined. Above the router the difference is the type
`WriteError`, and the function that sends a write takes ownership of its pin, so that no other code can release it.

## The decoder's bound

Intents were decoded up to 1 GiB, and nothing bounded them when they were written. Any bound in the decoder would keep such databases
unreadable, and it protects against nothing, since the checksum is verified first. It is gone. The encoder's side is now bounded by the size
of a commit and the memory of unpublished records ([isolation.md](isolation.md#memory)).
