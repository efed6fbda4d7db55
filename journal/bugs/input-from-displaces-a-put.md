# A job ran without a put that had returned

Found before any release. `put` answers at once for a job that waits for `--input-from`, by that job's own inputs. If the other job then gave it a directory of the
same name, the put was refused at the start, only `history` said so, and the job could complete without the file.

**Fix.** The lead fails such a job before its first step, with no retry. It cannot tell whether `put` had already refused the files, so that case fails too.
Making `put` wait for the other job could take days.

**Test.** `test_a_job_fails_if_files_from_another_job_leave_no_place_for_a_put` in `tests/end_to_end/test_put.py`.
