# With `I_MPI_PERHOST=1` set, `mpiexec` silently runs an MPICH model on one rank a node, though MPICH ignores that variable

**Open.** `tests/known_issues/cases/intels-variable-shrinks-mpich-step/` shows it.

Kind: wrong answer
Rank: 2
Area: Launchers
Promise: LA1
Trigger: `I_MPI_PERHOST` in the environment of an MPICH program, and `mpiexec` with no count.
Expected: Two ranks, as under the `mpiexec` of MPICH.
Got: One rank. With only `#SBATCH -n 2` and a value of 24, the job fails.
Cause: `defaults_of` in `launchers/mpiexec_variables.py` uses one table for MPICH and Intel MPI.
Repeats: every time
Control: the same script without the trigger
Avoid: Unset the variable, or give `-n`.
Made by: 85ab8ba4
Found by: a model testing recent fixes
