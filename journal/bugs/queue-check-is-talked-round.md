# Ordinary scripts still read a queue's variable as empty

**Seen,** each with exit status 0:

| The job | Cause |
|---|---|
| `echo "SLURM_JOB_ID=$SLURM_JOB_ID"; mkdir out.$SLURM_JOB_ID` | Any `NAME=` passed for an assignment. |
| `[ -n "$PBS_JOBID" ] && echo pbs; mkdir out.$SLURM_JOB_ID` | One test, for any queue, excused the whole script. |
| `${!1}` with the name as an argument; `envsubst < nml.in` | Each script was read alone. |
| Inside an allocation: `SLURM_$what`, Perl's `$ENV{...}`, `make`, `os.system`, a file that is sourced by a computed name | Only eight usual names were put together, and only shell scripts were read. `mpiexec` would have given these a value. |
| `--array 1-2` from within an element of a queue's array | Both members printed `7 of 2`: the outer index, and the inner count. |

**Fix.**

- A test excuses only reads of the same queue's variables that depend on it: in the same outermost command, after its `exit` or `return`, in a function or file that it calls, or behind a flag that it sets.
  `programs/shell_commands.py` finds those commands. Code that it cannot follow counts as one command, so an odd script is let through and not turned away.
- All scripts and the command are read together. An input that a script expands counts too.
- A variable that the submitter has counts in any code and any text input. Batch scripts that merely lie there do not, since one of them is usually the caller.
- A job's own array takes the place of the outer one, as under `sbatch`. Earlier releases passed the outer index on, so a job that names the variable is refused until the user chooses.

**Considered.** In `bash`, a name reference to `x[$(fail)]` would fire at any read, however the name is made. It fires at a test or a default too, and `dash` has none. Passing the submitter's values on would
equal `mpiexec`, but they describe another allocation, and MPI libraries act on them.

**What is left.** A name that is made of data, such as the lines of a file, is not seen, and nor is which branch of a test holds a read. The variable is then unset, as outside a queue. Those that say which work to do
are true however they are read.

**Tests.** `tests/programs/test_queue_names.py` and `tests/cli/test_queue_variables.py`.
