# steps-own-sigkill-passes-for-a-fault

**Open.** Found by a model. `srun timeout -s KILL 1 sleep 5; echo $?` prints 137 under Slurm. Here the job restarts twice, and fails with "it went wrong 3 times in a row on healthy pilots". A plain job does the same.

**Cause.** `timeout` kills its own process group, and so the rank. A wait status does not say who sent SIGKILL, and a queue that ends a pilot without warning sends that too. To give the script that status could make it skip a
leg because of a lost pilot, so the doubt falls on the node.

**Not tried.** A rank's own calls of `kill` pass through the image library, which could leave a note for the proxy first.

**Test.** `tests/known_issues/test_steps.py`.
