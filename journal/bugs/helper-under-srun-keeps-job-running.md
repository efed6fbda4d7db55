# `before` starts a helper with `srun` or `mpiexec`, and the job never ends

**Fixed.** `test_a_helper_that_before_has_launched_does_not_keep_the_job` shows it.

Kind: hang
Rank: 3
Area: Ends
Promise: J36; `docs/jobs.md`, "A helper with both outputs redirected runs beside them instead" and "Whatever still runs at the end is killed"; `docs/batch-scripts.md`, "`--before` and `--after` can launch steps too"
Trigger: `towline run --before 'srun -n 1 ./monitor >/dev/null 2>&1 &' job.sh`
Expected: The helper is killed once the script has ended, and the job completes.
Got: The script ends, and the job reads `running` with no reason, and keeps its slots, for as long as the helper lives.
Cause: `_clear_away` in `pilot/lead/lead.py` kills only the script's own leftovers, which spares the helper's launcher. It then waits, with no limit, until no launched step at all is left.
Repeats: every time (6 runs), and in release 1d6c495b
Control: Passes if the helper has no launcher.
Made by: no fix
Found by: a model checking a record of the core under faults

**Fix.** A script's end waits only for the steps that it has launched itself. A helper's step runs on beside `after`, and is killed at the job's end like any helper.
