# A paused collector and a raised retention

A collector read the retention, listed files, and then raised the bounds. Paused in between with a retention
of 0, it expired versions that were committed after the retention had become 30 days.

| Option | Result |
|---|---|
| Read the retention again before the swap | Shrinks the window. A pause after that read still expires versions that were readable when the setter was answered |
| Send the setting with the request, and compare it in the committer | Exact for a branch's own setting. An inherited one is in the head of `main`, which no swap of another head can test |
| The setter of `main` writes to every branch | Exact, but a role and two swaps for each of thousands of branches inside one request |
| **The collector announces itself in the branch's head, then reads the retention; the setter swaps, then reads every head and cancels the announcements** | Chosen. Exact for both cases, by Dekker's argument |

The announcement is an open job of kind `expire`, so the format is unchanged. Its ID is its position: with a
random ID, a resent request could reopen one that the setter had cancelled. It costs one more record for each branch whose
bounds rise, and one get for each head when the retention of `main` is set.

The collector's other inputs cannot go stale harmfully: its clock reading only gets older, a pin is released only if
unchanged, and what one head does not reach below its bounds stays unreachable. A part of an upload that is sent again
gets a new name; see `bug-collected-upload-part.md`.
