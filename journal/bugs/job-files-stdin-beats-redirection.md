# A job file's `stdin` beat `< FILE`, and a piped template stayed unfilled

`towline run job.toml < b` read the file that the job file named. With `cat in | towline run --template in`, every member read the placeholders. Both exited 0.

**Fix.** Both are refused. An input that the calling script holds too may be a loop's list, so there the job file wins, with a note. A pipe counts as a template if the job has any,
and the pipe names one of its columns: comparing bytes would miss `sed ... in | towline run`.

**Test.** `tests/cli/test_stdin.py`.
