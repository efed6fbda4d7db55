# `{visk:8}` stayed in the template

Found by a model following earlier testers' leads. The job ran with the placeholder in its namelist.

**Cause.** An unknown name was refused only with a format that Towline can fill.

**Fix.** It is refused with any format that Python takes. Braces with other text, such as `{x: 1}`, are still the program's own.

**Test.** `tests/client/test_job_files.py`, `test_a_misspelt_column_is_refused_whatever_its_format`.
