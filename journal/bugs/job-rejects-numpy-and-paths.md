# `Job` gave raw Python errors for NumPy's numbers, `array=3` or a path in `command`

Found by a model that tried a tester's leads.

**Cause.** Only a job file's types are checked. From Python, a few fields were converted one by one.

**Fix.** One function makes every value plain, for `Job` and for `Command`. A number where text is parsed goes to that parser, as on the command line, and `array` may be a range or a list.

**Test.** `tests/client/test_job_files.py`, `test_a_job_takes_the_numbers_and_paths_...`.
