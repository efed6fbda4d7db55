# A job that follows an array of branches gets the spin-up's rows once for each member

**Open.** `tests/known_issues/cases/follower-of-branches-doubles-spin-up-rows/` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: BS10; `docs/batch-scripts.md`, "each change of the jobs that it follows, and of those before them, once"
Trigger: A spin-up appends a row to a table and is branched, with a file of another name for each member. An analysis has `afterok` on the branches.
Expected: The table has the spin-up's row once.
Got: It has it twice, and the analysis completes. If the members' changed files have one name, as is usual, the analysis fails instead, since they "each give it a different noise.nc".
Cause: `Tracked.after` in `store/tree_history.py` credits a branch with all that differs from the spin-up's inputs. `Merge._merge` allows for `earlier_tries` only if the directory has had the parent itself.
Repeats: 4 of 4
Control: Passes if the row is in the input.
Avoid: Take branches' files with `--input-from` and `{from}`.
Made by: the new merge of chains. At the release the analysis fails and names the table.
Found by: a model testing chains with delivery, branches and reruns
