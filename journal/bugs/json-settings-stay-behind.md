# `"time_key": "ocean_time"` kept a `config.json` behind

Found by a model that tried to break the fixes. The fix of [csh-secret-travels](csh-secret-travels.md) had brought it in, and did the same to a namelist with aligned values.

**Cause.** The new forms were judged by the wide list of names that suits variables.

**Fix.** In JSON and in aligned columns, such a name counts only with a random value, or if it can hardly be anything else, as `password` or `api_key`.

**Test.** `tests/programs/test_scripts.py`, `test_a_start_up_file_with_a_secret_stays_behind`.
