# With `--input-from 'ID:*'`, `< model.in` gave the earlier job's deck and not the edited one

Found by a model that tried to break the fix of [redirected-template-is-not-filled](redirected-template-is-not-filled.md).

**Cause.** Any `--input-from` made the redirected file stand for the job's own.

**Fix.** With `--input-from`, it does only if that option, a template or the `before` step names the file.

**Test.** `tests/cli/test_run.py`, `test_a_redirected_input_is_replaced_only_by_...`.
