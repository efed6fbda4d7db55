# A script submits itself for each case, and no finished case can be removed while another runs

**Open.** `tests/known_issues/cases/workers-of-one-script-cannot-be-removed/` shows it.

Kind: broken promise
Rank: 3
Area: Chains
Promise: `docs/batch-scripts.md` refuses the removal only "while a leg that lacks its changes waits or runs"
Trigger: Without arguments, the script runs `sbatch all.sh N` for each case. The user fetches a finished case, and removes it to make room.
Expected: It is removed, as at the release. No case submits anything.
Got: "job 2 cannot be removed yet, since the chain of job 3 has yet to get its changes"
Cause: `_may_submit` in `coordinator/state/legs.py` takes any job for a leg that has its caller's name, or whose script holds the word `sbatch`.
Repeats: 2 of 2
Control: Passes if the cases have a script of their own.
Avoid: Give the cases a script and a name of their own.
Made by: aadeb468
Found by: a model that tried to break the fixes
