# An output that could never fit cost other jobs their older checkpoints

A model suspected it from reading the fix of [output-never-displaces-older-checkpoint](output-never-displaces-older-checkpoint.md), and another reproduced it. An output of 105 MB
waited at a store of 63 MB, and another job's story said that its checkpoint had made room there.

**Cause.** Any refused copy counted as a shortage, even one that was on its way to a third site.

**Fix.** It counts only while no other site takes it, and only if the whole store could hold it. The site that has confirmed it gives its size.

**Option.** The sizes of the older checkpoints would give a closer bound. But a cut's size leaves out what an earlier incarnation stored, so an output could
again wait for ever. Where it might fit, only deleting shows whether it does.

**Test.** `test_room_is_made_for_a_refused_copy_only_if_...` in `tests/coordinator/test_stuck_copies.py`.
