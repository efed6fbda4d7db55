# A job passes 5,000 file names to `sbatch`, and fails with "its answer would exceed 128 KiB", which names neither the cause nor a remedy.

**Open.** `tests/known_issues/cases/long-call-of-sbatch-blames-its-answer/` shows it.

Kind: wrong message
Rank: 3
Area: Legs
Promise: docs/promises.md, Limits: "A job's arguments and environment ... 256 KiB"; docs/unchanged.md: "What it cannot run rightly it refuses, with the cause and a remedy."
Trigger: `sbatch post.sh history/*.nc` in a job, with 150 kB of names. `srun` takes 40,000 such names.
Expected: The job is submitted, or the reason says that the arguments are too long.
Got: The caller fails. Its reason is several thousand characters of file names, and then "but its answer would exceed 128 KiB".
Cause: src/towline/pilot/node/queue_desk.py, `_submit`, sends all the words back to the stand-in so that it can read the script, and `_serve` holds that to _ANSWER_BYTES. Only read.
Repeats: 3 of 3
Control: With 1,000 names the caller completes.
Known: no
Fix: Let the stand-in append its own arguments to the command that it is told to become. Shorten the call where a reason quotes it.
Found by: the tester of work under stress
