# A running job read a store that was added after its start

**Found by** a model testing the operator's tools.

**How it showed.** The operator added a store server and a `{user}` root while a fenced job ran. Its `grep -r` then printed another user's
new results from both.

**Cause.** A fence's mounts were made once, at the incarnation's start. A place that was named, but did not exist yet, got no cover either.

**Fix.** The proxy plans again when its settings change, and at growing intervals of up to a minute. It enters the job's namespaces and
covers what has become private. A running fence only ever narrows. If a cover fails, the incarnation breaks off and gets a new fence.

**Other options.** Holding and releasing all jobs, as for a newcomer, was considered and not built. It would restart jobs at sites that
cannot see the new place, would give their slots away, and could come before the agent knows of the edit. The price of covering in place is
that a process keeps a directory which it had open before, and that nothing is hidden until the site's agent has the new file.

**Test.** `test_places_that_become_private_are_hidden_from_a_job_that_runs` in `tests/fence/test_namespaces.py`.
