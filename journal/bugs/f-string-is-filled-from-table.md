# A template's `f"{x[0]}"` was replaced by the column `x_0`

Found by a model that tried to break the fixes. The fix of [placeholder-with-unit-stays](placeholder-with-unit-stays.md) had brought it in.

**Cause.** A placeholder with punctuation was looked up by its column's name, which drops all punctuation.

**Fix.** It must be the table's own heading, apart from case and spacing.

**Test.** `tests/client/test_job_files.py`, `test_a_placeholder_may_be_a_heading_with_its_unit`.
