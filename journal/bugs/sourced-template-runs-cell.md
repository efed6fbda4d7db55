# A cell ran as code in a template that a script sources

Found by a model testing the clients.

**How it showed.** `source "$(dirname "$0")/params.env"` ran part of the cell `wind & touch ran`, and the member went on with an empty value.

**Cause.** The search for `source NAME` stopped at the space in the folder, and knew no variables.

**Fix.** It follows a computed folder, a variable that is given the name, a loop over a pattern that matches it, and `eval` or `source` of what `cat` or `grep -v` prints.

**Rejected.** Taking every file that the job is seen to run for code: that includes a namelist with an executable mode, whose cells may hold spaces. Asking the reader of shell
scripts: it follows only files that exist, and a template's target need not.

**Left.** [computed-name-sources-a-cell](computed-name-sources-a-cell.md).

**Test.** `tests/client/test_job_files.py`, `test_a_template_is_code_if_...`.
