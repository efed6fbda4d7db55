# A late restart file gave a cold start, and nothing said so

**Fixed.** A model testing the clients found it. The user added `restart.nc` after the submission. The model looked for it, started cold and wrote its own, and `wait` and `fetch` exited 0.

**Cause.** A vain look was excused whenever the job later made that path.

**Fix.** It is excused only if the job's version equals the user's, if both are folders, or if the job has only appended. A file that another job has brought is left to the rule for rivals.

**Test.** `test_a_late_file_is_named_however_it_came_and_whatever_the_job_then_wrote` in `tests/cli/test_late_inputs.py`.

**A failed try.** Without the exception for appends, a job that tests for a table before adding its line failed, though its line comes back after the user's.
