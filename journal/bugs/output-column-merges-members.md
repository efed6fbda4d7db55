# `--output 'out/{member_type}'` wrote several members into one folder

Found by a model that ran real models and run scripts.

**Cause.** Any text that began with `{member` was taken for the member's number.

**Fix.** The path counts as the member's own only if it changes with that number. Two members with one folder are refused before the run.

**Test.** `tests/cli/test_jobs.py`, `test_a_column_whose_name_begins_with_member_...`.
