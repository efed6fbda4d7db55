# A job held part of a gang idle while another was slow to make way

Found by a model testing the core. The other had restart files. The waiting job did not take a whole site that was free.

**Cause.** Nothing bounded a claim, and a job with one seeks nothing else.

**Fix.** Once the cut for a departure is overdue by `patience_s` and the time of five moves, or has failed for that long, every claim that depends on
it is dropped. The job still leaves when its cut comes.

**Test.** `tests/scheduler/test_stalls.py`, `test_no_slots_are_held_for_a_move_whose_cut_does_not_come`.
