# Several hundred tokens took every request slot

**Found by** the developers, as a known issue.

**How it showed.** In a test with the default limits, clients that each took what they could left nothing for a later one.

**Cause.** Every client could take at least one slot, so no rule of shares kept the last ones free.

**Fix.** A token without a request in flight is admitted even if no slot is free. A database has at most 10,000 tokens. Clients without a
token get no such slot.

**Cost.** `--max-requests` can be exceeded by one request for each token. The limit on their memory is unchanged.

**Test.** `no_number_of_greedy_tokens_takes_the_first_request_of_another`.
