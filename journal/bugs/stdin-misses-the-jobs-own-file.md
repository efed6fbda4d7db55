# `--stdin "$PWD/FILE"` in a linked directory gave rank 0 the submitter's old file

Found by a model testing the clients.

**Cause.** The path was compared with the real input directory as it was spelt, so the file counted as one outside and was copied.

**Fix.** Links are followed from the top of the path until it lies in the directory. A template's source stands for the file that is filled from it.

**Test.** `tests/client/test_job_files.py`, `test_standard_input_is_the_jobs_own_file_under_any_name`.
