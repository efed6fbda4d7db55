# A job's `chmod` overrides the one that the user made later

Found by a model that tried to break the fixes.

**How it showed.** A job changes an input's mode. The user then gives the file another, and the follower finds the job's.

**Cause.** A change of mode moves no modification time, so the user's never counted as newer.

**Fix.** A mode that neither the submitted file nor any job had is the user's. It gives way only to a write after the follower's submission.

**Test.** `tests/store/test_following.py`: `test_a_mode_that_the_user_has_set_since_stays`.
