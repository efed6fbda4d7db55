# A namelist was taken for code, and its cells with spaces were refused

Found by a model that tried to break the fix of [sourced-template-runs-cell](sourced-template-runs-cell.md), which brought it in.

**Cause.** A variable that had once stood for the template counted for the whole script, though `f` serves many loops. And `eval $(grep nx= input.nml)` counted as reading all of it.

**Fix.** A variable counts until it is bound again. Only `cat` and `grep -v` count as giving the whole file.

**Test.** `tests/client/test_job_files.py`, `test_a_template_is_code_if_...`.
