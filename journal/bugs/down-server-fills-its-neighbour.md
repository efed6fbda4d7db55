# A repair for a server that was down filled its neighbour

Found by a model testing the core. One of a site's two servers was down for `patience_s`. Its share of an ended job's output was copied to
the other, where it did not fit. The part stayed, and no job could count a checkpoint or be submitted.

**Cause.** Only cuts and outputs' second copies were checked for their size, or ever withdrawn. Repairs were neither.

**Fix.** Each try of a repair has an allowance, and copies no chunk if the site lacks more than that. During an outage the allowances leave
room for running jobs. A repair that is stuck at a full site all the same is withdrawn like an output. An output's second copy was not
checked either while a server of its target was down, and now is. [Room for outputs and repairs](../room-for-outputs-and-repairs.md) has the
design and its costs.

**Test.** The first two of `tests/coordinator/test_repair_room.py`.
