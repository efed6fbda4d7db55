# On one machine, a script puts another build of a library on `LD_LIBRARY_PATH`, and the model silently runs with the submitting shell's build

**Fixed.** `test_on_one_machine_the_jobs_own_library_path_chooses_the_build` in `tests/cli/test_loader.py` shows it.

Kind: wrong answer
Rank: 1
Area: Software
Promise: `docs/batch-scripts.md`, "Submit a script for Slurm or PBS as it is"; `docs/software.md`, "A job finds its programs, libraries, data and Python at the paths where you have them"
Trigger: This machine is the only site, as for `towline run` with no deployment. The shell's `LD_LIBRARY_PATH`, or the model's `RUNPATH`, leads to one build of a library. The script says `export LD_LIBRARY_PATH=/other/lib:$LD_LIBRARY_PATH`. It also shows if the script runs `module purge`, so that the model's `RUNPATH` should decide. At any site it shows if `--site-software` names the folder that the script puts first.
Expected: The build that the script chose, as under `bash job.slurm` and at another site.
Got: The job completes with the build that the submitting shell would have found, and says nothing.
Cause: `Search.find` in `pilot/software/libraries.py`. Only the build found at submission is copied. With no survey, `LeftBehind.was` says `NOTHING` of every other file, so the script's build goes to `at_site`. That is tried last: after any later entry that went with the job, and after `others`, the path recorded at submission. With no survey, a file at the site is the submitter's own and should be taken in its order.
Repeats: 4 of 4
Control: Passes if the submitting shell has the same order.
Made by: no fix
Found by: a model testing the clients

Where a job runs on the machine from which it was submitted, a file on its own search path is now taken in its turn, whether or not it was copied. That includes a system directory that the script names. Entries that only the pilot's environment adds still come last. So does everything for a job of `e28670a`, which has no survey wherever it runs.

A first form also handled a named system directory at other sites. Its test passed without it, so that part was dropped and the test kept.

**For users.** On one machine, a script that put another build of a library on `LD_LIBRARY_PATH` ran with the submitting shell's build.
