# Removing a site failed every job whose list named it

Found by a model testing the operator's tools. A job with `--site b --site c` that ran at b was killed when c left the deployment, and `rerun` refused
it too.

**Cause.** Each term introduced the old jobs as new submissions, one unknown name refused a job, and the refusal went straight to the end with no
saving.

**Fix.** Unknown names are passed over while one is known, also by `rerun`. A job that has run is never refused again: if it no longer fits, it runs
on and then waits with the reason, so undoing the edit is enough. Any refusal goes through `Halts`.

**Test.** `tests/scheduler/test_stalls.py`, `test_a_job_that_has_run_waits_with_the_reason_...` and `..._under_an_edited_deployment_...`.
