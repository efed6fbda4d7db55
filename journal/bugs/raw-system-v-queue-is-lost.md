# raw-system-v-queue-is-lost

Found by a model running the known bugs. A queue that an inline call had made was lost at a move.

**Cause.** Only the calls that get an object were noted.

**Fix.** Those that use one are noted too, for jobs of this release.

An object that is both made and used by inline calls alone is still not seen.

**Test.** `tests/image/test_families.py`.
