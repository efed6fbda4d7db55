# `--input-from '5:wrfrst*:00:00'` put the files into a folder `00:00`

A lead of a model testing the clients.

**Cause.** A pattern ended at its first colon.

**Fix.** The two colons of a time belong to the pattern.

**Test.** `tests/client/test_job_files.py`, `test_the_colons_of_a_time_are_part_of_a_pattern`.
