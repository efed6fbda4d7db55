# raw-system-v-queue-is-lost

Found by a model running the known bugs. A queue that an inline call had made was lost at a move.

**Cause.** Only the calls that get an object were noted.

**Fix.** Those that use one are noted too, for jobs of this release.

An object that only inline calls touch is found by the kernel's record of its last user, if that process is alive at the cut.

**Test.** `tests/image/test_families.py`.
