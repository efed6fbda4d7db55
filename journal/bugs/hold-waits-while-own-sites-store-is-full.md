# A hold never returned while the job's own store was full

**Found by** a model testing the core. Two other sites had room, but each try ended with "its disk is full".

**Cause.** A cut that a user asked for was aimed at every site in reach, and ranks write at their own site if it is listed.

**Fix.** `Replication.likely_targets` leaves a full site out while enough others are fit. Putting it last, as first suggested, would have changed nothing.
After a cut has found no room, it also leaves out a site that has less than that cut needed, since such a store need not call itself full. This serves
`checkpoint`, `hold`, `put`, `signal`, `branch`, `down` and the cuts between steps.

**Tests.** `tests/coordinator/test_wanted_cuts.py`.
