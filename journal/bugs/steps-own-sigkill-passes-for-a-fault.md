# steps-own-sigkill-passes-for-a-fault

Found by a model. `srun timeout -s KILL 1 sleep 5; echo $?` prints 137 under Slurm. Here the job restarts twice, and fails with "it went wrong 3 times in a row on healthy pilots". A plain job does the same.

**Cause.** `timeout` kills its own process group, and so the rank. A wait status does not say who sent SIGKILL, and a queue that ends a pilot without warning sends that too. To give the script that status could make it skip a
leg because of a lost pilot, so the doubt falls on the node.

**Fix.** Before a process of a launched step calls `kill` with SIGKILL, it leaves an empty file with the target's pid in that step's directory. A rank that dies so has failed by its own doing, and the step's other tasks run on.
The notes go with the step, so a pid that a later step uses again cannot match. A checkpoint holds a killed rank only once it has been judged, so no note has to be saved.

A plain job is left as it was. No script waits for its status, so it fails either way, only later.

**Test.** `tests/pilot/test_steps.py`, which also kills a rank from outside.
