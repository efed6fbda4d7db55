# A PBS script with `select=1:ncpus=4` ran its OpenMP model on one thread

Found by the tester of public reports. `OMP_NUM_THREADS` was 1. OpenPBS sets it and `NCPUS` to `ompthreads`, or else to the chunk's `ncpus` (read in its `src/resmom/start_exec.c`; no real PBS was run).

**Cause.** The script got the threads of its first slot, and `NCPUS` the cores of the node.

**Fix.** The job keeps the count as PBS computes it. Handing it on to every rank would give 128 ranks 128 threads each, so the ranks of a step share the job's cores, up to that count, and each has at least those of its slot. A value that the script, `--env` or a flag sets stays. A sourced file that sets the very value of PBS cannot be told from PBS, and is shared out too.

**Test.** `tests/end_to_end/test_script_sizes.py`.

**For users.** A PBS script without `ompthreads` now has as many threads as `ncpus`, so sums over threads may round otherwise than before.
