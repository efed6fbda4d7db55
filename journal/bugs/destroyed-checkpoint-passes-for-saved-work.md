# A job that ended after its newest checkpoint was destroyed did not say that work was lost

Found by seed 23 of the simulation with signals, once other changes had shifted its draws.

**Cause.** A job's end names lost work unless its ranks were parked at the cut that counted last. Nothing asked whether the job still had that checkpoint.

**Fix.** It must be among those that are kept. The checker could have been taught that this job's cause already names the destruction, but a cancelled job would then have stayed silent.

**Test.** `tests/coordinator/test_user_events.py`.
