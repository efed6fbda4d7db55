# A second user's first job ended the first user's chain

**Fixed.** A model testing the operator's tools found it. The running leg kept its `TOWLINE_WRITABLE` behind the new fence, and the next leg was refused that folder.

**Cause.** Whether a job predates the fence went by its id alone.

**Fix.** A job that a script submits takes that from its submitter, unless the script has changed `TOWLINE_WRITABLE`. It is kept in the coordinator's own record, since a user could put anything in a spec. A rerun or a branch is a new request, and gets the whole fence.

**Test.** `test_a_next_leg_predates_the_fence_as_its_submitter_does_unless_it_names_other_folders` in `tests/coordinator/test_queue_calls.py`.
