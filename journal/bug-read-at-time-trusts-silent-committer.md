# A read at a past time changed if the committer did not answer

**Found by** two model testers, of the core and of the [first fix](bug-commit-time-lags.md), whose known issue covered only a reader without a route.

**How it showed.** A read at one time returned a version, and later the next one: with 150 ms on the link to the committer, with a swap that the store delayed by 36 s, and from a
process with `--store`. The same happened when a takeover published the intent of a committer that had been killed seconds before.

**Cause.** A missing or late answer counted as "no commit in flight", and so did a committer that had abandoned its epoch. Times over 2 minutes ago were not checked, although nothing bounds the delay of a swap.

**Fix.** Only a vacant role, or the answer of the head's own committer, shows that no earlier commit can appear. Otherwise the read sends a request without an effect, which is answered after
the earlier commits or takes the role over. If that takes over 5 s, the read is `unavailable`.

**Rejected.** Refusing without that request: after a committer's death, an idle branch would refuse these reads until its next write. Looking for intents after the head: a commit has its time before its intent is stored.

**Cost.** Only for a time after the branch's last commit, while a process holds the role and does not answer the reader. Such a read writes to the store. If it cannot, it is `unavailable`
until the role is vacant or the branch has a later commit. A backup's roles are always vacant.

**Tests.** `the_version_at_a_past_time_does_not_change_without_a_route_to_the_committer`, `the_version_at_a_past_time_does_not_change_after_its_committer_has_stopped`,
`a_read_at_a_recent_time_writes_only_if_it_cannot_ask_the_committer`.
