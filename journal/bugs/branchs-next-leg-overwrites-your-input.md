# Fetching the next leg of a branch overwrites the user's input with the member's file, and keeps no copy

Found by a model testing chains with delivery, branches and reruns. A script that submits its next leg is branched with `--template forcing.in:forcing`. No job writes `forcing`. The user fetches the member's next leg to the submitted directory.

**How it showed.** It is overwritten, with no note, so the next job from there has the member's values. A file that was `put` into a leg does the same when the next leg is fetched.

**Cause,** as the code then stood. `Snapshot.put` is known only for the job that got the file. `Tracked._take_result` in `store/tree_history.py` enters it as that job's write, and the fetch of a later leg applies it as an earlier job's change.

**Fix.** `Lineage.put` carries each put path from leg to leg, with its job and time. A fetch of any later job treats it as the fetch of that job does: the file stays out of the submitted directory, and if a job has changed it, the user's becomes `NAME.yours`. Leaving puts out of the history was rejected, since followers must still get them.

**Test.** `test_a_fetch_of_the_next_leg_tells_put_files_from_the_chains_work` in `tests/end_to_end/test_chains_run_again.py`.

**Cost.** One entry for each put path in the inputs of later legs.
