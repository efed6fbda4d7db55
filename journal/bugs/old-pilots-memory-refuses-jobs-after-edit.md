# After the provider was told to ask for more memory, jobs that now fitted were refused

Found by a model testing the operator's tools.

**Cause.** The new leader took the memory of a pilot from before the edit as the most that the site has.

**Fix.** Each pilot's record has a fingerprint of the settings under which it was requested. One from before an edit gives only a floor.

**Option.** Distrusting every inherited pilot would leave the memory unknown after each failover, and jobs would be sized without it.

**Test.** `test_a_pilot_from_before_an_edit_...` in `tests/coordinator/test_pilot_accounts.py`.
