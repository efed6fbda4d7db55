# `scancel JOB.0` of a step that `mpiexec` has started exits 0, and the step runs on

**Open.** `tests/known_issues/cases/scancel-of-mpiexec-step-does-nothing/` shows it.

Kind: broken promise
Rank: 3
Area: Queue
Promise: BS1; `docs/batch-scripts.md`, "Kills one of this job's running steps"
Trigger: A script starts `mpiexec -n 2` in the background on two nodes, and then calls `scancel $SLURM_JOB_ID.0`.
Expected: The step is killed, or the call fails with the cause.
Got: `scancel` exits 0 and prints nothing. The ranks run to their end.
Cause: `pilot/lead/launched_steps.py` numbers only the steps of `srun`, and `signal_step` passes over a number that no running step has.
Repeats: 3 of 3
Control: A step of `srun` is killed.
Avoid: Signal the launcher with `kill`, or start the step with `srun`.
Made by: af5a5d8c. At 1d6c495b the call failed the job, and named `kill`.
Found by: a model testing what the fixes left

This was not compared with a real Slurm.
