# `{dt (s)}` reached the program unfilled

Found by a model that tried the leads about the clients. The table's heading was `dt (s)`, and `{time step}` did work.

**Cause.** A placeholder could hold only letters, digits, spaces and hyphens. Anything else counted as the program's own braces.

**Fix.** It may also have dots and slashes between words, and a unit in brackets. One with a unit that the column lacks, or a slip in a name of several words, is refused.

**Tried and rejected.** Any text in braces that gives a column's name: that fills awk's `{n++}`.

**Test.** `tests/client/test_job_files.py`, `test_a_placeholder_may_be_a_heading_with_its_unit`.
