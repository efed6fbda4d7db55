# `apply` just after a site has gone down leaves a job held for ever, and says that all was taken back

**Fixed.** `tests/install/test_apply.py::test_a_store_that_has_just_gone_leaves_no_job_held` fails without either half of the fix.

Kind: hang
Rank: 2
Area: Operators
Found by: a run of the full CI, in which `test_a_site_that_is_down_is_started_to_save_the_jobs_or_else_the_edit_is_refused` failed by chance
Made by: the fix that has `apply` save and hold jobs before an edit

## How it showed
That test stops one of two sites and applies an edit at once. It expects the refusal "the storage at b is out of reach". Once it got "the job has changed, but this is not shown yet" instead. The first guess was that both refusals are right, and that the test should accept either. But the second one means that the hold had been carried out, and nothing undid it.

## Cause
There were two.

1. `Rollout._save_jobs` asked only the coordinator which stores are away. The coordinator learns that a moment later, although `apply` had just seen for itself that the site was down, and had failed to start it. So it held the job.
2. A hold is a promise, so it is not shown until the store of a second site has recorded it. `paused.resume` released only the jobs that read `held`, and then removed `rollout.json`. When the second site came back, the job was held, and no later `apply` knew why.

## Fix
`_save_jobs` also counts as away each site that it has found down. `resume` releases each unended job in `rollout.json`, whatever its status shows. If that release cannot be confirmed, the file stays, `apply` says to run it again, and the next run releases the job.

The old test is unchanged, and no longer depends on how soon the coordinator notices. The new one gives `apply` the coordinator's view from before the stop, and then holds a job with the second site down.

`towline release` with no ids also goes by what is shown. There the user has been told that the hold is not shown yet, and the same command works once it is, so it was left.

## Cost
None in time. While a second store is away, `apply` ends with an error where it used to report that all was put back.
