# `sites` blamed the link for slow storage, and gave a link's old rate

**Fixed,** as far as the simulator shows. A model testing the web page found both in the lab. With one site's storage at 3 MB/s, the other asked for "a faster link". A link that was capped at 1.5 MB/s read "at 9 MB/s".

**Cause.** Any wait for a copy was put down to the link, though a copy is no faster than the storage at either end. The rate was the planner's, which small copies never lower.

**Fix.** The rate shown is at most that of the site's last eight copies. Storage is named, at both sites, if its own rate is near that. Where it is neither stated nor measured, it must also take cuts ten times slower than the other end, since small writes are slow everywhere. No decision of the planner changes.

**Tests.** The last two of `tests/scheduler/test_transfers.py`.

**Failed tries.** The planner's `busy_share` was 0.0 for the slow site, since it believes untested storage to be as good as the best. Asking that copies reach half of the storage's rate failed too: beside cuts and restores they got 0.3 to 1.2 of 3 MB/s.
