# `--fail-if-stuck` fails a job whose waiting step has a limit by `srun --time`

**Fixed.** A row of `test_long_serial_work_is_not_stuck` shows it.

Kind: failure
Rank: 3
Area: Queue
Promise: SJ2; `docs/stuck-jobs.md`, where only waits "without a time limit" count outside MPI
Trigger: `srun --time=0:30 ./listener; echo went on` under `--fail-if-stuck 10s`, where the listener waits outside MPI, in `pause`.
Expected: The step ends after 30 s, and the script goes on.
Got: The job fails: "it made no progress for 10 s".
Cause: `only_attends` in `pilot/node/thread_waits.py` now discounts the launcher's wait, and `is_stuck` in `pilot/lead/stuck.py` does not know of a step's own limit.
Repeats: 2 of 2. Release 1d6c495b passes.
Control: Completes with `timeout 30 srun`.
Made by: 2fddca84
Found by: a model testing the newest fixes

**Fix.** While a step has a limit of its own, its script counts as working, as it did before. Stopping the count altogether was rejected: ranks that all wait in MPI under `srun --time=48:00:00` are still found, as they were.
