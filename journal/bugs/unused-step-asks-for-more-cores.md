# A script with `--exclusive` has a step with a large `-c` in a branch that never runs, and the job asks for that many cores

**Open.** `tests/known_issues/test_scripts.py` shows it.

Kind: broken promise
Rank: 3
Area: Scripts
Promise: `docs/batch-scripts.md`, sizes mean what they do in the queue (BS8)
Trigger: `#SBATCH -n 1`, `--exclusive`, and `if false; then srun -c 512 true; fi`.
Expected: The job asks for no more than a node has.
Got: Its slot has 512 cores. By reading, a site with smaller nodes cannot take it.
Cause: [A step in a branch counts by its `-c`](unused-step-inflates-exclusive-job.md), since `srun -c 2` inside an `if` is ordinary.
Repeats: every time
Control: None was run.
Avoid: Take that line out, or comment it out.
Made by: not looked into
Found by: a model that tried what the journal called left over

No further fix was tried.
