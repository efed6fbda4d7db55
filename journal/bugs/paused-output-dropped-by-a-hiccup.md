# A finished job that waited for room was run again after a node's short silence

Found by a model testing storage and the control plane. A freeze of 12 s stopped it for having "stood still for over 20 s".

**Cause.** The standstill was timed from the start of the wait for room.

**Fix.** A stopwatch runs only while the job stands still for a cause that a restart could mend, and starts again after a break. It does not run while
no store could take the output.

**Tried.** That alone did not pass the case. The scheduler then stopped the job after one lease, since it reckoned that a run of one second is cheap
to repeat. It is now told that the program has ended, and waits `patience_s`.

**Test.** `tests/coordinator/test_stuck_copies.py`, `test_a_finished_job_that_waits_for_room_outlasts_a_silent_node`.
