# An earlier leg's words passed the success check

**How it showed.** In `for year in 1 2 3; do srun ./model; done` the third leg had a fatal error and exited 0. The job completed on the first leg's `NORMAL END`.
The manual said to choose a text that only the last leg prints, but a model prints the same after each.

**Fix.** The lead keeps a checksum of each step's command, without the numbers and dates in its arguments. An argument that is named like a program keeps its digits, since `step1.py` and `step2.py` are not legs. It also knows in which steps an MPI program printed the text, or wrote it to a file that the check names.
If there are such steps, and the command of each was started again later, the job fails. A tool that never gave the text may run as often as it likes.

| Rejected | Why |
|---|---|
| Only the last step counts | That is usually a tool that merges the output. |
| Counting anew whenever a command is repeated | A merging tool is repeated too. |
| Every run of the command must give the text | Scripts retry a failed leg with a shorter time step. |
| Legs are the runs of one executable | `python model.py` and `python plot.py` are not. |

**Since replaced.** Comparing commands was a guess, and [the last step now decides](unlike-last-leg-passes-success-check.md).

**Test.** `tests/pilot/test_success_after_mpi_init.py`.
