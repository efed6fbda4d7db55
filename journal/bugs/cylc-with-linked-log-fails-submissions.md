# Cylc keeps a run's `log` on another disk, and a task's submission fails whenever the scheduler logs a line meanwhile

Found by a model testing the clients.

**How it showed.** With `log` under `[[symlink dirs]]`, one of nine submissions failed with "log/scheduler/01-start-01.log changed while it was being read". The other tasks took the log with them.

**Cause.** Cylc's `job.sh` names that log. Its real path lay outside the run directory, so it went with the software, where nothing is left out and no file may grow. Any script of the stand-ins that named a growing file through a link met the same.

**Fix.** For the stand-ins, a named file that a link among the inputs leads to goes only with the inputs (`Bundle._comes_by_a_link`).

**Other options.** Doing so for every job would change what the keys of earlier releases stand for, and refuse their repeats.

**Cost.** None is known.

**Test.** `test_a_stand_ins_script_brings_no_second_copy_of_what_a_link_among_its_inputs_leads_to` in `tests/programs/test_scripts.py`.
