# A cell ran as code in a template whose name a script computes

What was left of [sourced-template-runs-cell](sourced-template-runs-cell.md).

**Cause.** Which file `. "$1"` reads shows only when it runs, and `x={a}` is as good a namelist as a script. We first judged that no fix was possible, since refusing spaces in every template would turn away ordinary namelists.

**Fix.** The user says so where a value has spaces or signs, by `{a:text}` or `{a:quoted}`, and [nothing is guessed](../cells-and-standard-input.md).

**Test.** `tests/cli/test_rewording.py`, and `test_a_cell_never_becomes_code_in_a_template` in `tests/client/test_job_files.py`.
