# A script sets `I_MPI_PERHOST`, `PALS_NRANKS` or `IBRUN_TASKS_PER_NODE`, and its step silently starts another number of ranks.

**Open.** `tests/known_issues/cases/launcher-variables-are-ignored/` shows it.

Kind: wrong answer
Rank: 3
Area: Launchers
Promise: docs/launchers.md: "Any other flag is refused by name, and so is a variable that would change the result".
Trigger: `IBRUN_TASKS_PER_NODE=1 ibrun ./model`, or `PALS_NRANKS=2 mpiexec ./model`, in a job of 2 nodes with 2 tasks each.
Expected: 2 ranks, or a job that fails and names the variable. That is what those launchers' guides say; neither was at hand.
Got: 4 ranks, and the job completes. `I_MPI_PERHOST=1` is ignored in the same way.
Cause: src/towline/pilot/lead/launchers/mpiexec.py:31-42 knows none of them. Seen. `ibrun -o OFFSET` is taken for a hint too.
Repeats: 2 of 2
Control: With `-n 2` there are 2 ranks.
Known: no
Fix: Read or refuse the variables that stand for flags of Intel's, Cray's and TACC's launchers.
Found by: the tester of batch scripts
