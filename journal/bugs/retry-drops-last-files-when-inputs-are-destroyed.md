# A job whose inputs are destroyed lets go of a failed attempt's files, for a retry that cannot start

**Fixed.** `test_a_failed_attempt_keeps_its_files_if_nothing_is_left_to_retry_from` shows it.

Kind: lost work
Rank: 3
Area: Coordinator
Promise: `docs/promises.md`, a job "with nothing left to run from" ends and gets its files
Trigger: Every copy of a running job's inputs is destroyed, and it has no checkpoint. Its program then fails, with a retry left or with an excuse.
Expected: The job fails, and keeps that attempt's files, which are whole at one site.
Got: It fails for its inputs in the same commit, with no output. The files are collected.
Cause: `_judge_failure` in `src/towline/coordinator/state/machine/transitions.py` dropped the exit without asking whether the job could be launched again.
Repeats: Always
Control: With a checkpoint to resume from, the job is retried.
Made by: no fix
Found by: the simulation, seed 770264 at 151cd78b

**Fix.** `RanksGone` says whether the job can run again. If it would but cannot, it ends as a cancelled job does: its files are made durable first, and it uses no retry. Its reason names what was destroyed, and its history has the program's failure. Such a job also waits for a store to take its files, as one with no retry does.

A loss that comes to light only after the retry was granted is [a bug of its own](granted-retry-drops-last-files.md).

**Cost.** None for other jobs: no store is asked anything.
