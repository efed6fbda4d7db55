# A job follows a control run and its branch, and silently lacks the control run's rows

Found by a model testing chains with delivery, branches and reruns. A job is branched and goes on. Each then appends a row to one table, the parent first. An analysis has `afterok` on both.

**How it showed.** It reads `head perturbed`, and completes.

**Cause,** as the code then stood. `_followed` in `coordinator/state/followed.py` lists the parent among the branch's `earlier_tries`. So `Merge` lets the branch's version replace all that the parent wrote, also after the checkpoint.

**Fix.** `Lineage.parents` tells a branch from a rerun. A branch does not take the place of a parent that is followed too. Whichever of the two is merged first brings the lines from before the checkpoint. If they left different versions of a file, the follower fails and names it. So it does if both have appended to a file and only the parent has been fetched, since the receipts cannot tell how much of the branch that has brought.

**Test.** `test_a_follower_of_a_branch_and_then_its_parent_gets_each_line_once` in `tests/end_to_end/test_chains_run_again.py`.
