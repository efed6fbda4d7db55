# `towline submit -- lmp < deck` dropped the deck

Found by a model that ran real models and run scripts. LAMMPS read nothing, and the job completed.

**Cause.** `submit` never looked at its standard input.

**Fix.** `submit` takes its input as `run` does, unless the parent process has the same input, as the shell of a `while read` loop has. A file at offset 0 is
taken even then, for wrappers such as `timeout`. A pipe behind such a wrapper cannot be told from a loop's, so `submit` says that the job does not get it.

The first try went by the offset alone, and could only give that note for every pipe and here-document.

**Test.** `tests/cli/test_jobs.py`, `test_submit_takes_a_redirected_file_but_nothing_from_a_loop`.
