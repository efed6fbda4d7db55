# GNU make 4.4 with `-j` failed the job

A lead of a model testing unchanged programs. Reproduced with conda-forge's make 4.4.1.

**Cause.** It makes a named pipe in `$TMPDIR` for its job server, and takes an ordinary pipe if it cannot. Any named pipe failed the job.

**Fix.** `make` only gets the error. Other programs, such as a recipe's `mkfifo`, still fail the job, since a script that went on without its pipe
would write to a plain file, or read nothing.

**Test.** `test_make_is_only_told_that_it_cannot_have_a_named_pipe` in `tests/files/test_refusals.py`.
