# A whole-node job silently runs one rank, if it takes the count from the node's cores in a file that only the job makes

**Fixed** by [giving a whole node a real size](../sizes-left-to-the-centre.md#a-real-size-in-place-of-the-search). `test_every_way_to_count_a_whole_nodes_cores_gives_its_size` in `tests/end_to_end/test_script_sizes.py` covers it. The search that is described below has been deleted.

Kind: wrong answer
Rank: 3
Area: Queue
Promise: BS1; `docs/batch-scripts.md`, "such a script is refused, or fails at that step"
Trigger: A script with `--nodes=1 --exclusive` unpacks or generates a Makefile or a script, whose launcher gets `$SLURM_CPUS_ON_NODE` ranks. Or a compiled program counts the cores by a system call. Or another line that may run has the very same words, with `-n 1`.
Expected: A rank for each core, or a failure that names `-n`.
Got: The step has one rank, and the job completes.
Cause: `batch/counted_steps.py` [follows the count](called-script-counts-too-few-cores.md) only through the lines that the submission sees.
Repeats: every time
Control: The same line in the batch script is refused.
Avoid: Give `-n`, or add `--ntasks-per-node`, if a script asks for whole nodes.
Made by: no fix
Found by: the model that fixed this for scripts

**Fixed for Makefiles.** `make run`, with the recipe `mpiexec -n $(SLURM_CPUS_ON_NODE) ./model`, first showed it. If a job names `make`, its Makefiles are now turned into shell code (`batch/makefiles.py`) and searched like its scripts, with the scripts that they name and the variables of `make`'s command line. Most Makefiles have a target for tests that the job never makes, so such a line fails a step only if the launcher has `MAKELEVEL` among its variables.

**Fixed for a compiled program that spells the command out,** as in `"mpiexec -n %s ./model"`, and also names a count of cores (`programs/launches.py`).

Failing every step of one rank that a program starts in such a job was rejected, by reasoning, since drivers run serial tools that way.

**Cost.** A submission that names `make` reads up to 50 Makefiles. A compiled driver that names the variable, and rightly starts one rank, now needs `-n`.

**Tests.** `test_a_count_is_followed_through_a_makefile` and the next two in `tests/batch/test_counted_steps.py`, and `test_nor_can_a_makefile_though_other_steps_run_beside_its_unused_target` in `tests/end_to_end/test_script_sizes.py`.
