# The user cancels members with `scancel 2_[2-3]`, is told that the id is invalid, and they run on

Found by a model testing what users report of other queues.

**Trigger.** A range or a list of members in brackets, which is Slurm's own form for them.

**Result.** "Invalid job id: 2_[2-3]", which blames the user and gives no remedy. All three members complete.

**Cause.** The stand-ins had a pattern of their own for ids, and split lists at the commas inside brackets too.

**Fix.** They read ids with `protocol/queue_ids.py`.

**Test.** `tests/end_to_end/test_ids_and_ends.py`, `test_the_stand_in_cancels_a_list_of_members`.
