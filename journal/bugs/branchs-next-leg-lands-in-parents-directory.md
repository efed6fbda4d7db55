# A leg that has queued its successor is branched, and the members' next legs write their results into the parent's directory

Found by a model testing chains with delivery, branches and reruns.

**How it showed.** The parent's series had the members' perturbed rows, and the id that its call had printed meant a member's leg.

**Cause.** A member repeats its parent's earlier calls under their aliases, and clients took the submitter from the alias.

**Fix.** The stand-ins and `run` leave out the legs of branches. In a user's command, such an alias means the parent's job.

**Test.** `tests/end_to_end/test_chains_run_again.py`: `test_the_legs_of_branches_are_not_their_parents`.

**For users.** If you branched a job of `run` or of the stand-ins after it had submitted its next leg, check its directory for the members' results.
