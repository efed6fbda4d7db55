# A batch script does not find the files that lie beside it

Found by a model testing new fixes.

**Result.** A bash script could not source its settings and ran on defaults. A Python script failed at an import.

**Cause.** The fix for scripts that rewrite themselves made the run directory the script's folder.

**Fix.** The script is started by its own path, and the file library gives its interpreter the submitted text. See [the
design](../same-job-whoever-submits.md).

**Test.** `tests/end_to_end/test_script_names.py`.
