# A job of the stand-ins runs again after a restore, and reads `FAILED` because "another job" wrote its result, which was the job itself

Found by a model testing upgrades and restores. It came with the fix that lists such jobs again. At the release the job stays `COMPLETED`.

**How it showed.** A job wrote a date to `result`, came back, and ran again after a restore. It then read `FAILED`, with `result.yours`.

**Cause.** The first return had retired its record, so the job's own file passed for another's.

**Fix.** A second return replaces what the first one wrote. Any other version from before the restore, such as a lost leg's, is kept as
`NAME.yours`, with a line in the error file and no failure. That does not hold for a file to which jobs have appended.

**Test.** `tests/client/test_marks.py`: `test_a_job_that_comes_back_a_second_time_replaces_its_own_file`.
