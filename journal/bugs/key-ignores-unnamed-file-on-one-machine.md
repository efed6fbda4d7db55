# On one machine, an edit of a file that only the program names passes as a repeat

What is left of [key-ignores-edited-script-on-one-machine](key-ignores-edited-script-on-one-machine.md).

**Open.** Such a job reads the machine's files where they lie, as under `mpiexec`, and nothing at submission shows which. Hashing all that would go to another site would read whole
installations at each submission, and refuse true repeats after any update of a package.

**Test.** `tests/known_issues/test_programs.py`.
