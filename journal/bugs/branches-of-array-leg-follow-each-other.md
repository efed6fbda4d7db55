# The branches of the first member of an array with `%1` run one at a time

**Open.** `tests/known_issues/cases/branches-of-array-leg-follow-each-other/` shows it.

Kind: broken promise
Rank: 3
Area: Chains
Promise: E1
Trigger: Legs are written as `#SBATCH --array=1-2%1`. The user branches the first with `--array 1-2` and a template, and gives no limit.
Expected: Both members run at once.
Got: The second is queued with "it waits for job 3 to complete".
Cause: `specs_for` in `coordinator/state/branches.py` keeps the parent's `queue.in_turn`, so `_in_turn` makes each member follow the one before.
Repeats: 4 of 4
Control: Passes without `%1`.
Avoid: Branch each member by a command of its own.
Made by: the fix of `array-of-legs-starts-cold`
Found by: a model testing chains with delivery, branches and reruns
