# Branches from a checkpoint in `after` completed with their parent's results

**Found by** a model testing the command line and the Python API.

**How it showed.** The spin-up's newest checkpoint was taken in its `after` step, whose `tar` then read each member's changed namelist.

**Cause.** Nothing asked in which step the checkpoint was taken.

**Fix.** `branch` reads the step from the snapshot, and refuses changed files that are not empty. A plain copy, or one with only an empty
flag, is still made.

**Test.** `test_a_checkpoint_of_the_after_step_is_refused` in `tests/end_to_end/test_branch.py`.
