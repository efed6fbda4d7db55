# `fetch -f` of a chain kept files that a later leg had removed

**Fixed.** A model testing the clients found it. Old restart files and a flag `UNFINISHED` stayed in the folder.

**Cause.** Each leg's output was written as final, and a fetch removes only what a checkpoint has left.

**Fix.** While its chain may go on, a leg's output is written as a checkpoint is. The last leg is written once more, as final, when all of the chain's jobs have ended.

**Test.** `test_a_followed_chain_ends_as_its_last_leg_has_left_it` in `tests/end_to_end/test_whole_chains.py`, for the submitted directory and another.

**An option that lost.** Marking the record's entries as a checkpoint's after the write would do for a new folder. But the receipts of the submitted directory would say that it has had the whole leg, and a fetch removes nothing there.
