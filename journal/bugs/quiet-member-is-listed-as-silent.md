# A healthy member is listed as silent

Found by a model that read `protocol/lags.py`. A member is silent if it has printed nothing for three times the members' median. If the model never prints, that compares only how long each has run.

**Fix.** Nobody is silent until some member has printed over 30 s into its work. One last line was at first thought unable to tell that from a banner, but its age and the member's work do.

**Test.** `tests/coordinator/test_timeline.py`, `test_a_slow_member_is_listed_but_none_that_is_only_quiet_or_waits_its_turn`.

Two smaller faults of the last line were seen in a lab. It kept U+202E, and the printable rest of an escape such as `]0;x`. The command line now shows neither, in any text of a job
(`tests/pilot/test_last_words.py`). It is still missing if 9 MB of blank lines follow it, which has no test.
