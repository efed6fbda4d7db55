# The `down` of an upgrade saved nothing, and gave no warning

Found by a model testing the operator's tools. This release's `down`, on daemons that `7f5d46f` had started, ended their `local` pilots at once. The
job began again from the start.

**Cause.** A proxy shows that it has no work by not catching the signal of the notice, and that release's proxies never catch it. Its coordinator
does not know `SaveWork` either, and no answer with no work in sight was taken for success.

**Fix.** Such a proxy gets SIGTERM, which it takes for a queue's notice. Its scheduler then has the jobs cut and stopped, also those with restart
files, and releases the pilot. `down` waits for that, or warns after `patience_s`. The cut is then in its own site's store, and counts after `up`
if it has not yet. Nothing can ask that release about the second copy with an agent's credential, and `down` says so.

**Options.** `towline checkpoint` would confirm the copy, but takes an admin's credential, which a site's home lacks.

**Test.** `test_down_saves_the_jobs_on_the_local_pilots_of_a_release_that_still_runs` in `tests/upgrade/test_from_release.py`.

**Since then,** programs of an earlier release are refused. [old-programs.md](../old-programs.md) says what became of this fix and its test.
