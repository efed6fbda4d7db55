# A batch script that takes its folder from `$0` is sourced, and may do nothing

Found by a model testing new fixes.

**Result.** A script with `(return 0) || main` completed without its work, and one with `#!/bin/sh -` failed.

**Cause.** To keep `$0`, a guess from the text had the shell source the copy.

**Fix.** The guess is gone. The script is started by its own path, and the file library gives its interpreter the submitted text. See [the
design](../same-job-whoever-submits.md).

**Test.** `tests/end_to_end/test_script_names.py`.
