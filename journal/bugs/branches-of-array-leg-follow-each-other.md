# The branches of the first member of an array with `%1` run one at a time

Found by a model testing chains with delivery, branches and reruns. Legs are written as `#SBATCH --array=1-2%1`. The user branches the first with `--array 1-2` and a template, and gives no limit.

**How it showed.** The second is queued with "it waits for job 3 to complete".

**Cause,** as the code then stood. `specs_for` in `coordinator/state/branches.py` keeps the parent's `queue.in_turn`, so `_in_turn` makes each member follow the one before.

**Fix.** A branch drops `in_turn` together with its parent's array id.

**Test.** `test_a_follower_of_branches_gets_their_parents_lines_once` in `tests/end_to_end/test_chains_run_again.py`.
