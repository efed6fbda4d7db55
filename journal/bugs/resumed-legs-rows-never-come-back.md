# A leg of the stand-ins goes on with `rerun --from-checkpoint`, and after one poll no fetch brings its rows back

Found by a model testing chains with delivery, branches and reruns. A leg that has queued its successor is cancelled, and goes on with `rerun --from-checkpoint`. It and the successor each append a year to a table. The user calls `sacct`, and then fetches both jobs.

**How it showed.** `head year2`. The successor reads `COMPLETED`, and both fetches exit 0.

**Cause,** as the code then stood. The rerun repeats the call under the first try's alias, so `client/workflows/adopting.py` adopts the successor as the first try's. The rerun itself has no alias and is not adopted, so only the successor's changes come back. The later fetch presumably takes the directory to have had the rerun's too. `branchs-next-leg-lands-in-parents-directory` has the same root.

**Fix.** A job's status has its recorded `submitter`, and adoption, `run`, the check for races and the sums of arrays use that. So the successor of a rerun is the rerun's, and is adopted only if the rerun is. This replaces the guess that passed over all legs of branches.

**Test.** `test_a_rerun_of_a_whole_chain_makes_each_leg_once_and_with_its_own_limit` in `tests/coordinator/test_queue_calls.py`.
