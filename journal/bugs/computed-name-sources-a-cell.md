# A cell runs as code in a template whose name a script computes

What is left of [sourced-template-runs-cell](sourced-template-runs-cell.md).

**Open, and no general fix is possible.** Which file `. "$1"` reads shows only when it runs, and `x={a}` is as good a namelist as a script. Refusing spaces in every template would turn away
ordinary namelists.

**Test.** `tests/known_issues/test_programs.py`.
