# `fetch` of a chain exits 1 because a leg's rerun did not read what its failed first try wrote

Found by a model that tried to break the fixes. It came with [the verdict on stale versions](../stale-versions.md).

**How it showed.** A leg rewrote a counter and failed, and its rerun completed. `fetch` of the chain exited 1.

**Cause.** The record of rivals knew nothing of reruns.

**Fix.** The earlier tries of a job, and of those that it has had, are not its rivals.

**Test.** `tests/client/test_rivals.py`: `test_a_first_try_is_no_rival_of_its_rerun`.
