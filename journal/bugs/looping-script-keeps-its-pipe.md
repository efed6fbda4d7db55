# A pipe that a calling script may read too does not reach the job

What is left of [sh-here-document-is-dropped](sh-here-document-is-dropped.md), which lists the tries.

**Open.** If a script that calls `read` or sources a file is given the pipe, or under dash gives one of its own functions a here-document, nothing shows whether the bytes are
a loop's or the job's. A pipe that is still being written when a script passes it on may never end. `submit` says that the job does not get it. The other way round,
a dash loop's job still gets a copy of the list if the same script gives `submit` a here-document that begins with an expansion.

**Test.** `tests/known_issues/test_programs.py`.
