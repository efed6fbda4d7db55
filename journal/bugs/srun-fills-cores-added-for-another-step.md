# `srun -c` with no count started extra copies on cores that the job had got for another step

Suspected by a model testing recent fixes, and made by 85ab8ba4. With `-N 1 -c 2` and a later `mpiexec -n 4`, `srun -c 2` started two copies. A private Slurm starts one, and two with `--exclusive` on nodes of four CPUs.

**Cause.** Such a step starts as many ranks as fit, and the node had been widened for the other step.

**Fix.** The job records the cores that it asked for on a shared node, and the step fills only those.

**A wrong guess.** With `-N 2 --hint=nomultithread`, `srun -N 1` means two ranks, where `1d6c495b` ran one. Slurm sets `SLURM_NTASKS=2` there too, and refuses the step for lack of CPUs, just as with `-N 2 -n 2`. That stays.

**Test.** `test_cores_that_were_added_for_one_step_change_no_other` in `tests/end_to_end/test_script_sizes.py`.
