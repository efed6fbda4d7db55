# A job that named only nodes was too small for a step that its script spelt out

Found by the tester of batch scripts. With `--nodes=2`, the job failed at `srun --ntasks-per-node=4`, `srun -N 1 -n 4` or `srun -n 4 a : -n 2 b`.

**Cause.** Only the first `-n` and `-c` of a line were read, even if they were the program's, and were spread over all nodes.

**Fix.** `batch/script_steps.py` reads the launcher's words up to its program, and counts cores on one node. A wrong guess: adding up the parts of `a : b` made public scripts whose parts have their own nodes too large, so parts that fit side by side are not added.

**Test.** `tests/batch/test_reading.py`.
