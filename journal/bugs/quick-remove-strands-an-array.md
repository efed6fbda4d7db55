# A member that was removed just after its cancel kept its turn for ever

Found by a model testing storage and the control plane. The rest of the array waited with nothing running. It is a race, which did not show for the
next tester.

**Cause.** If the cancel and the removal fell in one commit, the job was gone before it was looked at again.

**Fix.** A job that is due and no longer in the records is taken out of the line.

**Test.** `tests/coordinator/test_throttles.py`, whose random changes remove members with no end before.
