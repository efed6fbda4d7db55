# Tests that changed with directives and the queue's commands

Judged by a model that did not write the changes.

| Test | Change | Verdict |
|---|---|---|
| `test_run_takes_a_script_that_is_not_executable` | Gains `-o /dev/null` | As strict. It compares all files, and there is now an output file, which other tests check. |
| `test_a_script_sees_the_name_that_a_queue_would_give_it` | Reads its own queue's variable, and not both | As strict. A script now has only its own queue's variables, on purpose. |
| `test_what_cannot_be_honoured_is_refused_at_submission` | Arrays, `select` and `sbatch` give way to a bad array, GPUs and `sinfo` | As strict. The old three now work, and have tests. |
| `test_what_cannot_be_honoured_fails_the_job_and_reaches_no_queue` | `sbatch` by a full path gains `--wait` | Weaker: no test showed that a call which succeeds stays away from the real command. `test_no_spelling_of_sbatch_reaches_the_centres_queue` now does. |
| `test_job_files.py`, `simulation/rank_processes.py` | An import, and stubs for new members | No assertion changed. |
# Changed tests of the queue's directives

| Test | Change | Why |
|---|---|---|
| `tests/batch/test_reading.py`, `test_sizes`, the row with `-N 2` and `srun -n 5 -c 2` | It expects 6 slots a node, and not 5. | Two nodes of 5 cores hold only 4 such ranks, so the job failed at the step that it was sized for. |

A model that did not write the newest of these changes found them as strict.
