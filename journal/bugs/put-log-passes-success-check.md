# An old log that was put passed the success check

**Found by** a model testing the command line and the Python API.

**How it showed.** The user put an earlier run's folder into a running job. Its log matched `--success-file`, so the job completed although
its model blew up.

**Cause.** The check knew only the submitted inputs, so all of a put file counted as the job's writing.

**Fix.** A put marks the file's bytes among its counted writes, and a write or a truncation removes the mark. That outlasts renames and
moves. The lead also searches each put file for the text as it lays it, and the snapshot keeps the ids of the old logs. One that was read
casts the same doubt as an input.

**Rejected.** The path and time in `Snapshot.put` do not outlast a rename or an append. Keeping the put's tree for a search at the end would
keep every put in the stores. **Cost.** In a job with a success check, the ranks stay parked while put texts and archives are searched. A
put log that the job has removed counts as read, if its content ever reached a node or the job has restarted since the put.

**Test.** `test_a_log_that_was_put_shows_no_success_even_after_a_restart` in `tests/end_to_end/test_branch.py`.
