# A pipe that a calling script might read too did not reach the job

What was left of [sh-here-document-is-dropped](sh-here-document-is-dropped.md), which lists the earlier tries.

**Cause.** If a script that calls `read` or sources a file is given the pipe, or under dash gives one of its own functions a here-document, nothing shows whether the bytes are
a loop's or the job's. `submit` guessed from the script's text, and the job read nothing.

**Fix.** [Both get the bytes](../cells-and-standard-input.md). Where that cannot be, a job that reads its input fails.

**Test.** `tests/cli/test_rewording.py` and `tests/cli/test_stdin.py`.
