# A `config.json` with `"pad_token": "<extra_id_0>"` stayed behind, and the job failed

Found by a model that tried to break the fixes. Another shape of [json-settings-stay-behind](json-settings-stay-behind.md).

**Cause.** Any token with a digit passed for a secret.

**Fix.** One in brackets does not.

**Test.** `tests/programs/test_scripts.py`, beside that of the other shape.
