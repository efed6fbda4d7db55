# A table's cell still ran as code

Found by a model auditing earlier findings. `x & touch bad` ran from a script that `--template` filled, and after `bash -c -o pipefail`.

**Cause.** Templates were never taken for code, and the search for the word after `-c` stopped at an option's value.

**Fix.** A template is code if it starts with `#!`, has a script's suffix, or is seen to be started, sourced or given to an interpreter by the job's
commands or scripts. There a value with spaces or punctuation is refused. The search passes over the values of a shell's options, and knows `sed`,
Octave, MATLAB and some more. A program that evaluates its own data cannot be seen.

**Tried and rejected.** Taking every template for code refuses the list `1, 2` in a namelist. So does going by the executable bit, which data files
from a Windows mount have.

**Test.** `tests/client/test_job_files.py`, `test_a_cell_never_becomes_code`, `test_a_cell_never_becomes_code_in_a_template` and
`test_a_template_that_is_data_takes_any_text`.
