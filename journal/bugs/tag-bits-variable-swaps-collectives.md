# tag-bits-variable-swaps-collectives

Found by a model testing messages and MPI. With `MPIR_CVAR_CH4_OFI_TAG_BITS=25`, broadcasts on two communicators got each other's data.

**Cause.** The context was read from a probe's tag at a fixed place.

**Fix.** At the start each rank probes for any tag, and reads the layout from the bits that the probe ignores. If any rank finds another layout, or the probe never reaches the provider, all leave the collectives to MPICH. So it does not matter how the setting was made. Probing `MPI_COMM_SELF`, as for Open MPI, cannot work: MPICH answers that itself.

**Test.** `tests/other_mpis/test_habits.py`.
