# On one machine, an edit of a file that only the program names passes as a repeat

What is left of [key-ignores-edited-script-on-one-machine](key-ignores-edited-script-on-one-machine.md).

**Cause.** Such a job reads the machine's files where they lie, as under `mpiexec`, and nothing at submission shows which. Hashing all that would go to another site would read whole
installations at each submission, and refuse true repeats after any update of a package.

**Fix.** The job now [records what it reads](../keys.md). The old test edited the file right after submitting, when the job had not yet read it, and so would give the new text. Its successor waits for the read.

**Test.** `tests/cli/test_keys.py`, `test_what_a_job_has_read_counts_...`.
