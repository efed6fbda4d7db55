# A script submits itself for each case, and no finished case can be removed while another runs

Found by a model that tried to break the fixes. Without arguments, the script runs `sbatch all.sh N` for each case. The user fetches a finished case, and removes it to make room.

**How it showed.** "job 2 cannot be removed yet, since the chain of job 3 has yet to get its changes"

**Cause,** as the code then stood. `_may_submit` in `coordinator/state/legs.py` takes any job for a leg that has its caller's name, or whose script holds the word `sbatch`.

**Fix.** That guess is gone: see [side-job-is-removed-before-helper-submits](side-job-is-removed-before-helper-submits.md).

**Test.** `test_a_worker_may_be_removed_unless_a_waiting_job_is_to_get_its_changes` in `tests/end_to_end/test_chains_run_again.py`.
