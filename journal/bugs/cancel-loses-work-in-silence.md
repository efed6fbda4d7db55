# A cancel whose pilot died said nothing of the lost work

Found by a model testing the core from outside. The pilot was killed between the cancel and the storing of the files. `cancel` exited 0, and the
reason was just "cancelled by root".

**Cause.** Once the ranks were gone there was nothing to wait for, and that was taken to mean that nothing was unsaved.

**Fix.** `Outcomes.end` itself asks whether a root that counts holds all the work, and adds the loss to the reason. `work_lost` is then true, and
`cancel` prints the reason and exits 1. Work that was lost before the cancel is named too, but the command exits 0. See
[one-end-for-every-job.md](../one-end-for-every-job.md).

**Test.** `tests/coordinator/test_halts.py`, `test_a_cancel_whose_pilot_dies_...`. The simulation's checker now requires of every job that ends
without its files that a checkpoint holds its last step, or that its reason names the loss.
