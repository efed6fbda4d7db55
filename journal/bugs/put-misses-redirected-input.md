# `put` of a file that was given with `<` succeeds, and the job reads the old text

**Found by** a model testing the system.

**Cause.** `< FILE` is copied at the submission, and nothing recorded from which file.

**Fix.** The job's spec records the file of which its standard input is a copy, and a put of that file is refused with the remedy.

**Test.** `tests/cli/test_stdin.py`, `test_a_put_is_refused_if_the_job_reads_something_that_was_made_from_the_file`.

**For users.** A job went on with its old standard input after `put` of the file that was given with `<`.
