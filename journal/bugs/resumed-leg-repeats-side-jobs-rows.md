# `rerun --from-checkpoint` of a leg runs its completed side job again, and the rows come twice

Found by a model that tried to break the fixes. A leg submits a side job, is saved, and fails. The side job appends a row and completes. The user reruns the leg from its checkpoint, and fetches each job.

**How it showed.** The side job is made and run a second time under the same id of the queue, and the table has the row twice, with no word. If the leg appends too, the fetch of the second side job and of all later legs is refused instead, since the table "has been edited".

**Cause,** as the code then stood. The rerun takes the checkpoint's calls anew in `coordinator/state/queue_calls.py`, and the jobs that they make have no `rerun_of`.

**Fix.** A job that a rerun submits is a rerun of the job that an earlier try submitted with the same call (`coordinator/state/repeated_calls.py`). So its lines replace that job's, with or without `--from-checkpoint`. A fetch knew an earlier try by its equal inputs, which these two lack, so the status now says when each try was submitted.

Not submitting the side job again was rejected: it had worked on the failed leg's files. So was matching calls by their order, since a rerun that skips a finished case would then replace that case's rows with another's. Comparing all variables failed too, since some differ from try to try. Only those count that tell the old calls apart, unless one of those has been removed.

A model that tried to break the fix found that the fetch of a late leg still added the lines of earlier legs whose first tries the directory had had. That now needs `--replace` or `--append`: see `test_the_last_leg_of_a_rerun_does_not_add_the_first_legs_lines_again`.

If the leg appends to the same table, and its rerun is fetched by itself after the old side job, one of the later fetches is still refused, and names `--replace`. Fetching only the new side job gives the right table.

**Test.** `test_the_side_job_of_a_rerun_replaces_that_of_the_first_try` in `tests/end_to_end/test_chains_run_again.py`, and `test_a_reruns_calls_repeat_only_the_jobs_that_were_asked_for_alike` in `tests/coordinator/test_queue_calls.py`.

**Cost.** A rerun reads its earlier tries' calls when it makes its own.

**For users.** If you fetched the jobs that two tries of one leg submitted, check tables that they append to for doubled rows.
