# `I_MPI_PERHOST`, `PALS_NRANKS` and `IBRUN_TASKS_PER_NODE` were ignored

Found by the tester of batch scripts. A step started a rank on every slot, whatever they said.

**Cause.** The launcher knew only Hydra's variables for a host file and a time limit.

**Fix.** `launchers/mpiexec_variables.py` reads each as its flag, or refuses it by name. Cray's are from the public source of its `mpiexec` and `aprun` commands. Neither they nor TACC's launcher were run. `ibrun -o` now gives the first slot.

**Test.** `tests/pilot/test_launcher_variables.py`.

**For users.** A step whose size came from such a variable ran on every slot, so check such results.
