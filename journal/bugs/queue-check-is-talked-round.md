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

**Names from data, and the wrong branch.** Both still read as empty. Outside a queue `mpiexec` gives the same, so that is right. Where the submitter had the variable, or the script is a `--batch` one, two stricter rules hold:

- `programs/queue_branches.py` works out each test with the variables unset, and drops the code that then cannot run. Any read in the rest is refused, also one behind a flag, which it does not follow.
  The test compares it with `bash` on 91 scripts. Refusing every read, guarded or not, would have turned away each portable batch script.
- `programs/data_names.py` follows what `read` and a command's output give, through assignments and arguments, to `${!name}`, `printenv`, `eval` or a name reference. Such a script is refused until `--env` decides
  on the job's id and nodes. That meets 1 of 119 shell scripts, most of them a Linux system's commands. Refusing every `eval` would have met each one that loads a module.

Both rules read the text of shell code. They do not see a name that another language computes, or code that a command prints for `eval`. So the id and the nodes [were made true](computed-job-id-reads-as-unset.md), and a batch script needs neither rule any more.

**Tests.** `tests/programs/test_queue_names.py`, `tests/programs/test_queue_under_a_queue.py` and `tests/cli/test_queue_variables.py`.
