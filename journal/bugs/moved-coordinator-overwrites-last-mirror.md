# A coordinator that was moved off a lost site overwrote the last copy of its records

Found by a model testing the operator's procedures. Site a was lost, and the lone coordinator was started at b with an empty `path` while b's store was
down. After one restart its empty records replaced b's mirror, and every job was gone.

**Cause.** A term was proven once today's witnesses had answered. Those are the mirrors away from the coordinator, so after the move they were a's empty
ones, whereas everything had been replicated to b's. A mirror at a that only lagged did the same, with the newest commits.

**Fix.** The records name the site at which they were last proven. If that is another, or they were never proven, every mirror must answer first.

**Options.** Always waiting for every mirror would stop a restart on a sound disk while a store server of the coordinator's own site is down.

**Cost.** A new deployment, too, answers only once all its mirrors have run.

**Test.** `test_a_coordinator_that_is_moved_to_the_site_of_its_witnesses_waits_for_them` in `tests/coordinator/test_mirrors.py`.
