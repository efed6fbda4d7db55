# module-load-passes

Found by a model auditing earlier findings. `module -q load x`, `if module load x`, a quoted name and a subshell all passed the refusal.

**Cause.** A narrow regular expression.

**Fix.** `programs/modules.py` looks at every place where a shell starts a command, tells quoted text from `eval` and `sh -c`, and reads sourced files. A comment no longer counts as setting modules up. A job is watched at run time only if it has [a call that may never run](module-in-untaken-branch-is-refused.md), since a `module` command on `PATH` turns `command -v module` true. So a call whose own name is in a variable is not seen.

**Test.** `tests/programs/test_scripts.py`.
