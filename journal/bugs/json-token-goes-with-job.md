# A JSON dot file with a `secret_key` or a `token` went with the job

Found by a model that tried to break the fixes. The fix of [json-settings-stay-behind](json-settings-stay-behind.md) had narrowed the rule too far.

**Fix.** `secret_key` always counts, and so does a token with a digit in it.

**Test.** `tests/programs/test_scripts.py`, `test_a_start_up_file_with_a_secret_stays_behind`.
