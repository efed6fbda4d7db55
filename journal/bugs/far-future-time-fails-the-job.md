# A time after 2262 failed the job

Found by a model following earlier leads. `stat` showed 1715, and the audit blamed a static program.

**Cause.** Times are counts of nanoseconds in 64 bits, which overflowed.

**Fix.** The last 18 minutes at each end of that range now count whole seconds, for 34,000 years (`store/times.py`). Order is kept, and
no stored format changes. Clamping was rejected, since a script may read its model date back. Inputs and fetches use the same count.

**Test.** `tests/files/test_sharing.py`, `test_a_time_after_2262_is_kept`.
