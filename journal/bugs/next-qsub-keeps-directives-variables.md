# A leg that was submitted with `qsub -v` also got the variables of `#PBS -v`, and silently started cold

Found by a model testing the clients. With `#PBS -v COLD=1` and the call `qsub -v LEG=2 job`, the second leg had both.

**Cause.** `-v` only added to the list. In OpenPBS's source the command line's list replaces the directives'. That was read, and not run.

**Fix.** `batch/next_jobs.py` empties the directives' list if the call has one. Several directives still add up.

**Test.** `test_the_variables_of_a_call_of_qsub_replace_the_directives` in `tests/end_to_end/test_script_ends.py`.

**For users.** A job that a script submitted with `qsub -v` also had the variables of its `#PBS -v` lines, so check chains that start cold by such a variable.
