# A job that a script submits silently overwrites the delivered file of an unrelated earlier `run`

Found by a model testing chains with delivery, branches and reruns. It came with a fix since the release, where the case passes; probably
the one that keeps a completed job's list for its reruns (`rerun-of-completed-job-cannot-deliver`).

**How it showed.** Two experiments were each run with `run --deliver` and a driver script. The second one's `history.nc` replaced the first
one's.

**Cause.** Only a user's submission gave a job an owner of its own. A script's job had one from its call and its caller's id, which come
again in each temporary deployment, so it passed for a rerun.

**Fix.** Both kinds of job are made by one function, which records the owner.

**Test.** `tests/coordinator/test_deliveries.py`: `test_a_job_that_a_script_submits_is_not_taken_for_its_like_in_another_deployment`.
