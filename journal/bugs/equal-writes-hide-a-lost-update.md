# Equal writes hid a lost update

A model testing the stand-ins had two jobs each add 1 to a counter that held 0. Both read `COMPLETED`, and it held 1.

**Cause.** A fetch sets a file aside only if its content differs, and nothing recorded that both jobs had read the old one.

**Fix.** If two unordered jobs both read a file and replace it, the second to be judged fails: see [stale-versions](../stale-versions.md). Members that write the same grid without reading it still complete.

**Test.** `test_two_jobs_make_the_same_change` in `tests/end_to_end/test_rivals.py`.

**Cost.** Members that all make the same edit with `sed -i` fail, since nothing tells that from a counter.

**For users.** Check counters that unordered jobs updated under `1d6c495b`, and make an edit that all members need before you submit them.
