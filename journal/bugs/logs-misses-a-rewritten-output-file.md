# `logs` can lack text after a script overwrites its output file

**Seen.** `echo first line here; sleep 1; echo a much longer second line here >/dev/stderr`. The second redirection empties the output file, which then holds that line alone. `logs` has the first line, and `cond line here`.

**Cause.** The copier in `native/launcher/script.c` looks every 25 ms, and starts again only if the file has become shorter than what it has read.

**Fix.** It also compares the file's first 4 KiB at each look.

**Test.** `tests/end_to_end/test_as_under_a_queue.py`.
