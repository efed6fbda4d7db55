# A removed leg hid the rest of its chain

**Fixed.** A model testing the clients found it. After `remove` of the second of four legs, `wait` on the first exited 0 while the fourth ran, `fetch` gave the first year as the result, and `status` showed two chains.

**Cause.** Jobs were linked only by `submitter`, among those that still existed.

**Fix.** [Each job records its place, and a removed job stays a link](../chain-places.md). A chain can also be named by a first job that has been removed, as `remove --older-than` leaves it. If an earlier release has removed the link, `wait` and `fetch` refuse and name the job with which the chain may go on.

**Tests.** `test_removed_legs_stay_links_of_their_chain` in `tests/end_to_end/test_whole_chains.py`, `tests/coordinator/test_chain_places.py` for links that have been forgotten, and `tests/upgrade/test_half_done_chains.py`.

**A wrong start.** The chain's first id on each living job seemed enough. It does not tell that a removed leg had failed, or that a removed rerun had replaced a try which is still there.
