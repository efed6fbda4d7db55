# Changed tests of steps

`test_a_step_ends_with_its_launcher_and_gets_its_signals` in `tests/pilot/test_steps.py` required `srun yes | head -n 1` to end. That is the bug
[closed-pipe-kills-the-step](../bugs/closed-pipe-kills-the-step.md): Slurm's `srun` lets the step run on. The line now calls `mpiexec`, which still
dies of SIGPIPE, and the expected output is the same. `tests/pilot/test_step_ends.py` has the rule for `srun`.

The random scripts of `tests/pilot/test_random_scripts.py` each gain two steps, one with a reader that leaves and one with renamed logs. Their other
lines are the same for each seed.

A model that did not write the newest of these changes found them as strict.
