# A rank's wrapper moves its `srun -o log.%t` file to an archive, and the lines that follow go to a new file of the old name.

**Open.** `tests/known_issues/cases/renamed-rank-log-loses-its-end/` shows it.

Kind: wrong answer
Rank: 3
Area: Launchers
Promise: docs/launchers.md: "`-i`, `-o` and `-e` with `%` codes". docs/batch-scripts.md: "It runs once, as under `sbatch`".
Trigger: A step of two ranks with a file for each, which is renamed while the step runs.
Expected: The renamed file has all lines, as under Slurm 22.05, which holds it open.
Got: It lacks the later ones. They are in a new `log.N`, which the next step's `-o` empties.
Cause: src/towline/pilot/lead/step_streams.py:83-88 opens the file anew by its name whenever another rank has written in between. Seen.
Repeats: 2 of 2
Control: If the script moves the files after the step, they are whole.
Known: no
Fix: Let each rank open its own file, as it does for `-i`, or keep the files open while descriptors last.
Found by: the tester of batch scripts
