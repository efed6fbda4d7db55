# A PBS script asks for four cores for an OpenMP model, and the model silently runs on one thread.

**Open.** `tests/known_issues/cases/pbs-script-gets-wrong-thread-count/` shows it.

Kind: wrong answer
Rank: 2
Area: Queue
Promise: docs/batch-scripts.md: "The script gets its queue's variables". docs/software.md: "A queue's variables are either true or unset".
Trigger: `#PBS -l select=1:ncpus=4`, and a threaded program that the script runs itself. This is PBS's usual form for such a job.
Expected: `OMP_NUM_THREADS` is 4. OpenPBS sets it and `NCPUS` to `ompthreads`, whose default is the chunk's `ncpus` (read in its src/resmom/start_exec.c; no real PBS was run).
Got: It is 1, and `nproc` says 1 too. The job holds four cores and uses one, and sums over threads are made in another order. With `ncpus=4:mpiprocs=2:ompthreads=2`, `NCPUS` is 4 where PBS gives 2; that was seen once.
Cause: batch/pbs.py:52 makes a slot of one core for each core of such a chunk, and pilot/node/environment.py:78 gives the script the threads of its first slot. batch/variables.py:70 takes `NCPUS` from the whole node. The code was read, and the effect was seen.
Repeats: 2 of 2
Control: With `ompthreads=4`, the model has four threads.
Known: no
Fix: Keep the first chunk's thread count as PBS computes it, and give it to the script in both variables. A step's ranks should not inherit that count unless the script has set it: with `select=1:ncpus=2:mpiprocs=2+1:ncpus=4:mpiprocs=1:ompthreads=4`, the rank of four cores was seen to get one thread.
Found by: the tester of public reports
