# `{No. of steps}` and `{Porosity %}` reached the program unfilled

Found by a model that tried to break the fixes. Another shape of [placeholder-with-unit-stays](placeholder-with-unit-stays.md).

**Cause.** Placeholders were found by a grammar of headings, which no table has to follow.

**Fix.** The table's own headings are searched for as they stand, in any case and with any spacing. The grammar only finds slips.

**Test.** `tests/client/test_job_files.py`, `test_any_heading_is_a_placeholder_...`.
