# A pipe that a calling script may read too does not reach the job

What is left of [sh-here-document-is-dropped](sh-here-document-is-dropped.md), which lists the tries.

**Open.** If a script that calls `read` is given the pipe, or under dash gives one of its own functions a here-document, nothing shows whether the bytes are
a loop's or the job's. A pipe that is still being written when a script passes it on may never end. `submit` says that the job does not get it.

**Test.** `tests/known_issues/test_programs.py`.
