# A job that waited for its delivery hung the upgrade

A model testing the tools for operators found it. One job had succeeded, and waited because a file was in the way of its delivery. `apply` held all other jobs, and then
never returned. Neither did `towline hold` of that job.

**Cause.** Such a job is shown as `paused` and `saving`, like one whose last files do not count yet, and `hold` waited for that to end.

**Fix.** `hold` and `checkpoint` are done with a job whose cause says that only its delivery is left. That alone would not mend an upgrade from `1d6c495b`, whose own
client does the holding. So `apply` also leaves such jobs out, and begins the hold again if one turns up meanwhile. It now names each job that it waits for, with the reason.

**Test.** `test_a_job_that_only_awaits_its_delivery_has_nothing_to_save` in `tests/install/test_apply.py`, and `tests/upgrade/test_applied.py` with the real release.
