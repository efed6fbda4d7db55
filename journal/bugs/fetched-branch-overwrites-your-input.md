# A branch's filled template overwrote the user's input

Found by a model testing the clients. There was no `.yours`, so the next job from there ran with the member's values.

**Cause.** Nothing recorded that a file had been put, so it passed for the job's own change.

**Fix.** The lead records each put path with the time that the file got, in `Snapshot.put`. While the file has that time, a fetch does not write it to the submitted directory. If the job has changed it, the user's version becomes `NAME.yours`. Snapshots of earlier releases have no such list, and behave as before.

**Test.** `test_files_of_a_put_or_a_branch_do_not_come_to_the_submitted_directory` in `tests/end_to_end/test_only_copies.py`.
