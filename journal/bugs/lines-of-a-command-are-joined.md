# Two commands on two lines of a job file ran as one

Found by a model testing the clients. The second became arguments of the first, and the job completed without its model.

**Cause.** The check for a shell's syntax looked within words, so it never saw a line's end. And `shlex` keeps an escaped newline, which a shell removes.

**Fix.** A backslash joins lines as in a shell. Any other further line is refused, unless it begins with a dash: options on lines of their own have always run
rightly, and cannot be a command. `{a,b}` and `: -n` are refused too.

**Test.** `tests/client/test_job_files.py`, `test_the_lines_of_a_command_are_one_only_...`.
