# A side job fails half way and its rerun completes, but the later legs silently get the failed try's half-written file

Found by a model testing chains with delivery, branches and reruns. It came with the fix that gives a job its side jobs' changes
(`side-jobs-lose-rows`). At the release the leg finds no such file at all..

**How it showed.** A side job failed with a file half written. Its rerun completed while leg 2 ran, and leg 3 read the half.

**Cause.** Only the jobs that calls had made counted as side jobs, and one that had ended was not looked at again.

**Fix.** Each leg passes the side jobs that did not complete on in `QueueJob.failed_beside`, and takes their newest reruns. In a file that
other jobs have also appended to, a rerun's lines take the place of the first try's.

**Cost.** Each leg reads the records of its chain's failed side jobs.

**Test.** `tests/end_to_end/test_chains_run_again.py`: `test_a_later_leg_gets_the_rerun_of_a_side_job_that_its_chain_has_had`.
`tests/store/test_following.py`: `test_a_reruns_lines_take_the_place_of_the_first_trys_among_those_of_others`.
