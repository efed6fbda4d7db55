# Once the fence is on, a `tcsh` job under `--software site` fails if the operator's account has a `.history`

**Found by** a model that tried to break the fixes. It was made by the fix that hides the account's dot files.

**Cause.** `tcsh` reads its history even for a script, and any look at a hidden file that is not known to be harmless fails the job.

**Fix.** `.history` and `.cshdirs` are among the account's settings that programs do without, so the job gets "Permission denied" and goes on.

**Test.** `tests/fence/test_privacy.py`, `test_a_hidden_setting_of_the_account_does_not_pass_for_absent`.
