# While only a site's agent was away, a stopped job's cut was not copied from its sound store

Found by a model trying to break a fix of [silent-site-pauses-beyond-patience](silent-site-pauses-beyond-patience.md), which gave that cut up after `patience_s`.

**Cause.** The scheduler took a site's agent for the whole site. It called off the copies from a site whose agent was silent, and ordered none to it, though the stores need no agent.

**Fix.** The coordinator tells the scheduler whether all of a site's store servers answer. Cuts are then copied from there, and also to there if no other site will do.

**Option.** Going by any one server would lose more work than before when an agent and a server share a host. The copy would be stuck, and given up after `patience_s`,
where a cut at a silent site is waited for as long as its work took.

**Tests.** `tests/coordinator/test_silent_sites.py`, and those on an agent that is away in `tests/scheduler/test_transfers.py`.
