# `scancel JOB.0` of a step that `mpiexec` had started exited 0, and the step ran on

Found by a model testing what the fixes left, and made by af5a5d8c.

**Cause.** `pilot/lead/launched_steps.py` numbered only the steps of `srun`. Under Slurm an `mpiexec` starts its daemons with `srun`, and so takes a number too.

**Fix.** In a job with a queue's directives, every launcher takes a number, except Open MPI's in a job of one node, which starts no daemon. So `scancel` reaches the step, `sacct` lists it, and the next `srun` has the next number. This was not compared with a real Slurm.

**Test.** `test_mpiexec_takes_a_steps_number_which_scancel_knows` in `tests/end_to_end/test_script_ends.py`.
