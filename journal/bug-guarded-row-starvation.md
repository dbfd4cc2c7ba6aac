# Clients that paused after a win starved the others on a guarded row

**Found by** the fairness test on virtual time, and reproduced on real processes by a model tester of progress.

**How it showed.** Of 64 clients of one row, half paused for 100 ms after each win. 7 of the other 32 had no win in 45 s. Without
pauses, the test passed only on a list of seeds, and with a looser bound than at first.

**Cause.** A winner was answered as soon as the next loser had tried. If it came back a little later, it had a current read, and took
another's turn. Clients have no identity, and every rule that guessed which conflict was the displaced loser's had counterexamples.

**Fix.** Rounds: winners are answered together when no loser is left, so no client can win twice in a round, and the order within it
does not matter. The guesses are deleted. A turn that ends unused releases the last winner, since the row may be a lock, and a round
ends after two wins for each loser, since some losers can never win.

**Cost.** The receipt of a contended write can wait as long as a conflict does: a commit latency per competitor, and at most 15 s.
A client that retries until it wins waits for about one round in all, as before.

**Tests.** `clients_that_pause_after_a_win_take_no_turns_of_others` and `losers_that_cannot_win_hardly_delay_a_winner`.
`every_client_of_a_guarded_row_wins_in_turn` again allows one to four wins, on the first 40 seeds. The first 400 passed once.
