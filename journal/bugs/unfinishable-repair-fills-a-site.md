# A repair for a site that was away filled a third, small site

Found by a model testing the core. After `10 × patience_s` without one site, a third site of 100 MB was filled with a part of an output of
150 MB. Nothing counted from then on, and a running job's older checkpoint was given up for that part.

**Cause.** That of [down-server-fills-its-neighbour](down-server-fills-its-neighbour.md): no repair was checked for its size.

**Fix.** The same allowances. Older checkpoints go for such a repair only if they would make its room. [Room for outputs and
repairs](../room-for-outputs-and-repairs.md) has the design and its costs.

**Test.** `test_repairs_of_any_sizes_together_stay_within_the_room_and_use_it` in `tests/coordinator/test_repair_room.py`.
