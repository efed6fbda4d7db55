# With a short `patience_s`, sound pilots were ended

A lead from a model's testing: with `patience_s = 4` pilots never joined. On real daemons they did join, also with 1.5, so the machine was probably busy.
The cause repeated on the agent's rig.

**Cause.** A pilot had four times `patience_s` to start, and `patience_s` between heartbeats, whose gap depends on `lease_s` alone.

**Fix.** It has at least four leases to start, and half a lease for a heartbeat.

**Test.** `test_a_short_patience_ends_no_pilot_...` in `tests/site/test_pilots.py`.
