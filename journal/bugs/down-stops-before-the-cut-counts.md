# `down` stopped the store that had the only copy of the cut

Found by a model testing the operator's tools, in the fix of [down-discards-local-work](down-discards-local-work.md). `down` at a `local` site
returned in 2 s and said nothing, and after `patience_s` the job began again from the start.

**Cause.** `down` took "the ranks have no lease" for "saved". That is true once the cut is at its own site, and also when no coordinator runs.
Only the coordinator knows what counts. And `down` looked for local sites in the edited `deployment.toml`, which the manual has copied in first.

**Fix.** Before the notice, `down` asks the leader, with the agent's credential, for a checkpoint of each job on its pilots (`SaveWork`). That is
the bookkeeping of `towline checkpoint`, so a loss shows in `failed_saves`. It waits while a cut or an output is being copied, and otherwise for
`patience_s`. A proxy is vacated only when its jobs are stopped, so with no coordinator `down` warns. The supervisor keeps a copy of the file
that it started with, and `down` goes by that.

**Options.** Letting an agent's credential make users' requests would show every job to every site. Passing the verdict down through agent and
proxy leaves one bit, in a signal mask, for three answers. Asking after the notice would spare a cut, but a job with restart files would then
wait for a later set than the one that it is stopped with.

**What cannot be had.** The last of several `local` hosts has no second store, so nothing counts there. It warns, and the backup steps now drain such sites first.

**Test.** `test_down_waits_until_the_cut_counts_and_says_if_it_cannot` in `tests/cli/test_stopping.py`.
