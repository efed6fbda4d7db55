# While only a site's agent is away, a stopped job's cut is not copied from its sound store

Found by a model trying to break a fix of [silent-site-pauses-beyond-patience](silent-site-pauses-beyond-patience.md), which gave that cut up after `patience_s`.

**Cause.** The scheduler takes a site's agent for the whole site. It calls off the copies from a site whose agent is silent, though the stores need no agent.

**Fixed in part,** by undoing that fix. The cut is again waited for as long as its work would take to redo, and is copied once the agent is back.

**Open** for a longer absence: the job then restarts from the checkpoint before. No change was tried. The planner would have to tell a store that can be read
from one that can be written and from a silent agent, wherever it looks at `reachable`.

**Test.** `tests/known_issues/test_scheduling.py`.
