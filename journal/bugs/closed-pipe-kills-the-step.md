# A script pipes `srun` into `head` or `grep -m1`, and the model is killed half way while the job completes; Slurm's `srun` lets it finish.

**Open.** `tests/known_issues/cases/closed-pipe-kills-the-step/` shows it.

Kind: wrong answer
Rank: 2
Area: Launchers
Promise: docs/batch-scripts.md: "Submit a script for Slurm or PBS as it is. It runs once, as under `sbatch`".
Trigger: `srun ./model | head -n 2 > start.log`, or any reader that leaves early. A launcher whose output cannot be written, as with `>&-`, does the same.
Expected: The model runs to its end and `srun` exits 0. Slurm 22.05 did so in all three cases: it drops the output that it cannot write.
Got: The launcher dies of SIGPIPE, its ranks are killed, the result file has a part of its 20 lines, and the job is `completed` with no word about it.
Cause: native/launcher/launcher.c:61 leaves SIGPIPE at its default, and line 82 gives up on any failed write. pilot/lead/launched_steps.py then takes the step for abandoned. Seen.
Repeats: 2 of 2
Control: With a reader that reads to the end, all 20 lines are there.
Known: no
Fix: As `srun`, ignore SIGPIPE, and drop the output for a descriptor of the launcher's own that fails.
Found by: the tester of batch scripts
