# A site that had once been slow was not asked again for a day

Found by a model testing the scheduler under stress. The job had `--max-slowdown 1`, and only that site could hold it.

**Cause.** A job counted as starved only if all its sites together were too small.

**Fix.** One function, `spanning.holders`, says where a job could run, with its limit on spanning. The trial of a full site, the reason and the
reservations all use it.

**Test.** `tests/scheduler/test_stalls.py`, `test_a_full_site_is_tried_again_...`.
