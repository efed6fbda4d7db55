# The user removes a cancelled job whose output fits no second store, as its `reason` advises, and the coordinator crashes each time if a job waits for it with `afterany`

Found by a model testing the core.

**How it showed.** A job's output is too large for the second site. Another job has `--dependency=afterany` on it. The user cancels the
first and removes it. The leader's term ends with a KeyError, and the removal is undone. `remove` exits 1 with "job 1 has not ended, so it
cannot be removed; cancel it first", and both jobs stay as they were. In one run where the second site's store took no writes, a lone
coordinator then answered no request of any user until that store was mended.

**Cause.** The removal ended the job, which met the dependency, and then forgot it. The gathering looked it up.

**Fix.** Each removal makes the coordinator judge the job's waiters again, so the follower fails with a reason. A first try looked for
removed jobs only before a gathering. It passed the case, but left the follower waiting for ever, which the test showed. See [the
design](../merging-followed-jobs.md).

**Test.** `test_removing_a_job_whose_last_files_cannot_be_copied_fails_its_follower`, in `tests/coordinator/test_needs.py`.
