# A job with restart files held two gangs until its next set

Found by a model testing the core. Another user's job waited beside the idle pilot that it was to move to.

**Cause.** A claim was given up only if its cut had not been ordered yet.

**Fix.** Once the cut for a departure is overdue by `patience_s` and the time of five moves, or has failed for that long, every claim that depends on
it is dropped. The job still leaves when its cut comes. Calling the move off instead would claim the slots again after each set, and never move.

**Test.** `tests/scheduler/test_stalls.py`, `test_no_slots_are_held_for_a_move_whose_cut_does_not_come`.
