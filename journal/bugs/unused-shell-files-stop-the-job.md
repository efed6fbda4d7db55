# A docstring with `bash job.slurm`, or a `.cshrc` that sources a folder, stopped a job

Found by a model that tried to break the fixes. The fix of [batch-script-is-never-read](batch-script-is-never-read.md) had brought it in.

**Cause.** Any text that named a shell counted as a call. The `.cshrc` travelled, but not the folder in its pattern.

**Fix.** Only a shell's command counts. A start-up file brings the hidden folders that it goes through.

**Test.** `tests/programs/test_scripts.py`, `test_what_a_script_only_says_is_no_call` and `test_the_folder_that_a_shells_settings_...`.
