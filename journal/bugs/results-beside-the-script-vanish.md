# A batch script writes its results beside itself, and the job completes without them

Found by a model testing new fixes.

**Result.** A script went to its folder by `$BASH_SOURCE` or `__file__`. Every write succeeded, and the results were nowhere.

**Cause.** The fix for scripts that rewrite themselves ran a copy in the run directory, which is deleted. Later legs had always run from there.

**Fix.** The script is started by its own path, and the file library gives its interpreter the submitted text. See [the
design](../same-job-whoever-submits.md). A later leg that has no file of its own fails if it writes beside its copy.

**Test.** `tests/end_to_end/test_script_names.py`.
