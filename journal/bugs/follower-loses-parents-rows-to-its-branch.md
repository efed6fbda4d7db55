# A job follows a control run and its branch, and silently lacks the control run's rows

**Open.** `tests/known_issues/cases/follower-loses-parents-rows-to-its-branch/` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: BS10, E1; `docs/batch-scripts.md`, "It gets all their lines"
Trigger: A job is branched and goes on. Each then appends a row to one table, the parent first. An analysis has `afterok` on both.
Expected: It reads `head control perturbed`.
Got: It reads `head perturbed`, and completes.
Cause: `_followed` in `coordinator/state/followed.py` lists the parent among the branch's `earlier_tries`. So `Merge` lets the branch's version replace all that the parent wrote, also after the checkpoint.
Repeats: 2 of 2
Control: Passes if the second job is no branch.
Avoid: Take branches' files with `--input-from` and `{from}`.
Made by: the new merge of chains. At the release the analysis fails and names the table.
Found by: a model testing chains with delivery, branches and reruns
