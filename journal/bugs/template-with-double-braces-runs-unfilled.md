# A template that has only `{{visc}}`, as for Jinja, is accepted, and all members get the same unfilled file

**Found by** the tester of the command line and the Python API. The user writes a column in double braces, and the template has no other placeholder. Every member reads `visc={visc}`, and completes.

**Cause.** client/templates.py:31 asks whether the result differs from the text, and removing the outer braces makes it differ.

**Fix.** `fill` records the columns that it has filled in. A template that changes though there are none is refused, also by `branch`.

**Test.** `tests/client/test_job_files.py`, `test_double_braces_alone_are_nothing_to_fill_in`.

**For users.** A template with only `{{double}}` braces gave all members the same file.
