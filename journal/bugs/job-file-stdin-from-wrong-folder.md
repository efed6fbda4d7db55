# `stdin` was read from the input directory in silence

Found by a model testing the clients. With `case.in` beside the job file and an older one in `input`, rank 0 read the older.

**Cause.** `stdin` alone of the paths started at the input directory. That is meant, since `before` or a template may make the file.

**Fix.** The name is looked for in both places. If it means two files that differ, or one that exists and one that the job may make, it is refused.

**Tried and rejected.** Anchoring it at the job file like the others, which breaks jobs that make their own.

**Test.** `tests/client/test_job_files.py`, `test_the_name_of_standard_input_may_mean_only_one_file`.
