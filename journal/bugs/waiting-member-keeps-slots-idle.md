# A member that waited for a dead store host kept a gang of slots idle

**Fixed.** A model testing storms found it. The site's only node did nothing while another job was queued, and `pilots` said that it ran the waiting member.

**Cause.** As for [the stuck copy](stuck-copy-stops-other-checkpoints.md).

**Fix.** Such a job claims nothing and displaces nobody, and pilots are asked for only as its wait nears its end (`scheduler/stuck_cuts.py`). It keeps its place in the queue, and `why` says how long it waits.
The wait is as long as the cut's work took, and at least `lease_s`, where it was at least `patience_s`. Its start is stored, so a new leader does not begin it afresh.

A first version added up each leader's own time, and lost about 15 s at each failover, in which the new leader's first try had yet to fail.
The script that showed the bug now passes without testing anything, so its replacement gives a notice that is shorter than the copy.

**Tests.** `tests/scheduler/test_stuck_cuts.py`. `tests/coordinator/test_last_cuts.py`, `test_another_job_has_its_slots_meanwhile` and the test before it.
