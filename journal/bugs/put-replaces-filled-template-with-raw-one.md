# `put` of an array's edited template replaces each member's filled file with the unfilled text, and says nothing

**Found by** the tester of the command line and the Python API. The user changes an end time in the template, and runs `towline put gyre:1-2 nml`. "jobs 2-3 have nml, from now on". Both members then read `seed={member}`, and complete.

**Cause.** client/putting.py, `put`, sends the file as it is, and nothing asks whether its place holds a filled template.

**Fix.** The job's spec records its templates, the files that they became, and the columns that were filled in. A put of such a file, or of its folder, is refused if it still has one of those placeholders.

**Left.** Jobs of earlier releases, and the templates of `branch`, have no such record. Refusing any file with `{member}` in it would turn away scripts with `#TOWLINE` lines.

**Test.** `tests/cli/test_stdin.py`, `test_a_put_is_refused_if_the_job_reads_something_that_was_made_from_the_file`.

**For users.** `put` of a template gave the members the unfilled text.
