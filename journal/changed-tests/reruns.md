# Tests changed with the fixes of reruns and branches in chains

- `tests/client/test_workflow_restores.py` and `tests/coordinator/test_timeline.py`: the made-up statuses of legs now have a `call` with the submitter, as the coordinator's do. No assertion changed.
- `tests/end_to_end/test_chains_run_again.py`: a test that needs a waiting job's output asks for checkpoints, where it waited minutes for a periodic one. In `test_a_follower_of_branches_gets_their_parents_lines_once` the parent is now an array with `%1`, with one more assertion.
- `tests/end_to_end/test_rivals.py`: the test of a later leg waits for that leg, and not for an empty queue. Earlier tests of its deployment leave jobs whose folders are gone, and those stay listed. No assertion changed.

A model that did not write these changes found them as strict.
