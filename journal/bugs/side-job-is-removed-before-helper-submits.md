# A completed side job is removed while a leg runs that submits through a helper script, and later legs silently lack its rows

Found by a model testing what the fixes left. A side job appends a row. The user fetches and removes it while leg 2 runs, which has another name than leg 1 and will submit leg 3 with `./next.sh`.

**How it showed.** `removed 2`. Leg 3 reads the table without the row, and completes.

**Cause,** as the code then stood. `_may_submit` in `coordinator/state/legs.py` knows a leg only by a reported call, its name, or `sbatch` or `qsub` in its own script. [The earlier fix](removed-side-job-loses-its-rows.md) left this.

**Fix.** Nothing guesses which jobs are legs. A removal is refused only for a job that exists and is to get the changes. Otherwise the coordinator keeps the side job's record and two trees, unseen, while any job that lacks them has not completed (`coordinator/state/removed_side_jobs.py`).

Refusing while any job beside it runs would keep a driver's finished cases from making room. Failing each later leg would turn sound chains away.

**Test.** `test_a_removed_side_job_still_reaches_a_leg_that_a_helper_submits` in `tests/end_to_end/test_chains_run_again.py`, and `tests/end_to_end/test_removed_side_jobs.py`.
At first a lost copy of such a job was not repaired, which `test_a_lost_copy_of_a_removed_side_job_...` in `tests/coordinator/test_storage_upkeep.py` shows.

**Cost.** The room is freed later. A store that is short of room takes it at once, and a leg that then needs the side job fails and names it.

**For users.** If you removed a side job while its chain went on, check that the later legs have its rows.
