# A cancel that came late cancelled the next job of that name

Found by a model testing the core from outside. A gateway stalled, the client succeeded through another, and the first copy was carried out seconds
later. A late `hold` also undid its `release`, and a late signal came twice.

**Cause.** Requests carried names, which had come to mean a newer job, and nothing told the leader that it had seen a request before.

**Fix.** The client resolves names to ids once, which is enough for `cancel` and `remove`. `Submit`, `Rerun`, `Steer`, `SetPriority`, `SendSignal` and
`Drain` carry a random token, and `state/repeats.py` stores the last 10,000 with the commit that carries each out. A copy gets an answer and changes
nothing. The cost is one small record for each such request.

**Tried and rejected.** Numbering each client's requests and refusing older ones: one client's calls overlap, so sound ones would be dropped. Keeping
the tokens in memory: the replica that holds the late copy may lead again while its connection lives. Remembering refused requests too: a retry whose
first answer was lost would then read as a success.

**Test.** `tests/cli/test_keys.py`, `test_requests_that_come_again_after_later_ones_change_nothing`, and `tests/coordinator/test_repeats.py` across a
failover.
