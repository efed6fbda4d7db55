# hwcaps-build-is-ignored

Found by a model following earlier testers' leads. A build below `glibc-hwcaps` was passed over.

**Cause.** The proxy's search did not know those folders.

**Fix.** They travel with their library, and a node tries the levels that the job's baseline allows.

**Test.** `tests/end_to_end/test_libraries.py`.
