# `< model.in` gave a link's old target, though `--before` had replaced the link

Found by a model that tried to break the fix of [redirected-template-is-not-filled](redirected-template-is-not-filled.md).

**Cause.** The kernel names an open file by its real path.

**Fix.** A link to it in the current directory comes first, unless the job's words name only the file itself.

**Test.** `tests/cli/test_run.py`, `test_a_redirected_input_is_replaced_only_by_...`.
