# `down` threw away the work of jobs on local pilots

Found by a model testing the operator's tools. A job that was 21 steps of 40 in began again from the start, after the restart that an edit
needs.

**Cause.** Local pilots end with the supervisor, and nothing asked for a cut first.

**Fix.** `down` first gives them notice of `patience_s`, as for a preemption, while the stores still run. It waits until no job on them has
a lease: each was then cut and stopped, or there is no coordinator to order that. A site's home has no user's credential with which to ask,
so a proxy shows that it is done by no longer catching the signal. That also leaves an older release's proxy unsignalled.

**Options.** `hold` would outlast the restart. Leaving the pilots running, as in a queue, would leave jobs on a laptop for `orphan_s` after
`down`, and then lose the work all the same.

**Test.** `test_down_has_the_jobs_on_local_pilots_checkpointed_first` in `tests/cli/test_stopping.py`.
