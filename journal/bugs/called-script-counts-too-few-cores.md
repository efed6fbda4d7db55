# A whole-node job silently ran one rank, if a script that it called took the count from `nproc` or `$SLURM_CPUS_ON_NODE`

Found by a model testing what the fixes left. A script with `--nodes=1 --exclusive` called `./model.sh`, which ran `mpiexec -n $(nproc)`. The step had one rank, and the job completed.

**Cause.** [The earlier fix](whole-node-script-runs-one-rank.md) searched only the batch script's own text, and the launcher sees only `-n 1`.

**Fix.** At the first submission, `batch/counted_steps.py` follows counts of cores through all shell and Python scripts that the job is seen to run: through variables, sourced files, and the arguments of scripts and functions. It records each launcher's line that gets one. The record is in the bundle, so later legs have it too. A job whose size is open fails, and names `-n`, when a launcher is called with the words of such a line and with no more ranks than the count could give.

**A first form failed sound jobs,** as a model testing it found. There `nproc` was only a default, which `getopts`, an argument or the submitter's variable replaced, or it stood in a branch beside a like line. A step now runs if its number is among those given in such ways, if a like line has another count, or if it exceeds one node's cores and nothing multiplies them.

| Rejected, by reasoning | Why |
|---|---|
| Failing a job that runs `nproc` or reads the variable | `MAKEFLAGS=-j$(nproc)` is in many files of settings. |
| Refusing at submission | A called script often has a branch for a laptop, which never runs. |
| Joining all scripts' texts | `N=$(nproc)` in a build script would count as the model's `N`. |
| Adding cores for every such line | Only the centre knows how many. |

**Cost.** The scripts of a batch job are searched once more, if one of them names a count of cores. [Makefiles and compiled programs](makefile-counts-too-few-cores.md) came later.

**Test.** `tests/batch/test_counted_steps.py`, and the last of `tests/end_to_end/test_script_sizes.py`.

**For users.** A job with only `--nodes` or `--exclusive` ran too few ranks if a script that it called counted the node's cores, so check such results; it now needs `-n`.
