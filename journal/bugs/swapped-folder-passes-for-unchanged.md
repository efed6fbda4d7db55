# The user swaps a folder of inputs for a prepared one, and a job silently completes on the old files

**Open.** `tests/known_issues/cases/swapped-folder-passes-for-unchanged/` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: `docs/workflows.md`, "It read an input after you or an unordered job had changed or removed that"
Trigger: After `sbatch`, and before the job reads `forcing/wind`: `mv forcing ../former; mv ../prepared forcing`.
Expected: `FAILED`, with the path.
Got: `COMPLETED`, with the old forcing.
Cause: `_touched_before_read` in `client/late_inputs.py` looks only at the file's own change time, which a move of its folder leaves alone. `_missed_by` does the same.
Repeats: 2 of 2
Control: Passes if the file is copied in.
Avoid: Swap folders before you submit.
Made by: no fix
Found by: a model that tried to break the fixes
