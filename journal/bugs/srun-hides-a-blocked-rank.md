# A step of a batch script deadlocks with one rank on a lock or a pipe, and `--fail-if-stuck` never ends the job

**Fixed.** `test_a_scripts_launcher_does_not_hide_a_rank_that_waits_for_a_lock` shows it.

Kind: hang
Rank: 2
Area: Stuck
Promise: SJ1; `docs/stuck-jobs.md`, "all its processes wait in MPI, or without a time limit for a lock, a pipe, a signal or a child"
Trigger: The script is only `srun ./model`. Rank 0 waits for a mutex, or all ranks for a pipe, and the others wait in MPI.
Expected: `status` says that the job seems stuck, and it fails with its stacks, as the same program does without a script.
Got: It reads `running`, with no reason, and goes from pilot to pilot for ever.
Cause: Towline's own launcher waits in `poll` with `SIGNAL_CHECK_MS` (`native/launcher/launcher.c`), which `waits_without_limit` in `pilot/node/thread_waits.py` takes for work. The process that copies the script's output (`native/launcher/script.c`) polls likewise, so a script that hangs between steps is missed too. A batch script thus always "works", and `is_stuck` in `pilot/lead/stuck.py` ignores that only if every rank awaits messages.
Repeats: 4 of 4, and in release 1d6c495b
Control: Passes when the program runs without a script.
Made by: no fix
Found by: a model checking a record of the core under faults

**Fix.** A script whose only timed waits are those of Towline's launcher, copier or relay now "awaits steps". That is no work, so blocked ranks beside it are stuck. It is not "blocked" either, so a script whose step has yet to start is never stuck.

The copier polls too, so an untimed wait in the launcher alone would not have done. They are known by the programs that they have mapped, since a look at their system calls now and then finds one running.
