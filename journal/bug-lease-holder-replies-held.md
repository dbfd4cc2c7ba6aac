# The writes of a lease's holder waited 15 s beside clients that tried to take it

**Found by** a review of the rounds of a guarded row, on real processes. No release had it.

**How it showed.** Three clients wrote under a guard that held, and three retried under a guard of the same row that could not hold.
Two of the writers got their receipts after 15 s. Before the rounds, the longest wait was 0.6 s.

**Cause.** An unused turn released only the last winner. That client won again, which reset the number of releases, so the older
winners waited for their deadline.

**Fix.** An unused turn ends the round if a conflict or another unused turn has occurred since a single loser's turn was last used.

**Cost.** Clients of a counter that miss consecutive turns start a new round early, in which an earlier winner can win again.
Each write of the holder still waits for one unused turn: 0.5 s on the `s3` profile, so the three writers made 39 commits each in 18 s,
against about 86 before the rounds.

**Test.** `losers_that_cannot_win_hardly_delay_the_older_of_two_winners`.
