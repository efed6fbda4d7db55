# An exclusive job with one task a node is refused for `${SLURM_NTASKS:-$(nproc)}`, though the fallback is never used

**Open.** `tests/known_issues/cases/fallback-to-nproc-is-refused/` shows it.

Kind: broken promise
Rank: 2
Area: Queue
Promise: BS1
Trigger: `-N 2 --ntasks-per-node=1 --exclusive`, and a count of ranks that falls back on `nproc`.
Expected: Two ranks.
Got: A refusal, which says that the count goes by the cores of a node.
Cause: `refuse_ranks_by_hardware` in `batch/script_steps.py` counts any mention of `nproc` in an assignment.
Repeats: every time
Control: the same script without the trigger
Avoid: Remove the fallback.
Made by: 85ab8ba4
Found by: a model testing recent fixes
