# A rank's wrapper runs the model under `timeout`, and the signal of `#SBATCH --signal` never reaches the model

**Open.** `tests/known_issues/cases/early-signal-misses-model-under-timeout/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: wrong answer
Rank: 3
Promise: docs/batch-scripts.md, "Submit a script for Slurm or PBS as it is", and for --signal, "The signal comes by the job's run time".
Trigger: The step is a wrapper that catches SIGTERM, so that it can tidy up after the model. It starts the model with `timeout`, which makes a process group of its own. The script has --signal=TERM@45.
Expected: As on a real Slurm 22.05, where a signal to a step reaches every process of it: the model writes its restart file and ends.
Got: Only the wrapper gets the signal. The model runs on, and nothing says that it was missed. One that runs until it is warned would never end, since the time limit ends no job.
Cause: src/towline/pilot/node/rank_processes.py:431, `signal`, uses killpg on the rank's own group. That is right for mpiexec, but not for a queue's signal to a step. This was seen, and `scancel --signal` was compared with a real Slurm.
Repeats: 2 of 2
Control: Without `timeout`, the model gets the signal.
Fix: For --signal and scancel, signal every process that descends from the step's ranks. The same holds for a model behind setsid, `set -m` or Python's start_new_session. Signals that come through mpiexec should stay as they are.
Found by: a model testing public reports and outside services
