# long-flood-runs-out-of-memory

**Open.** What is left of [flood-is-buffered-without-bound](flood-is-buffered-without-bound.md). A receiver is near the end of its memory, and waits for a
slow third rank while another floods it with small messages. After 10 minutes it buffers them again, and the job fails as out of memory.

**Cause.** A rank cannot tell that wait from one that will never end unless it buffers more, as when the sender goes on to a barrier.

**Tried.** With no limit on the wait, the test's program ends well. But one that sends 400 MB before a barrier, to a rank with 150 MB, then hangs and
holds its nodes, where it now fails with the cause.

**Not tried.** The lead could end the wait only when no rank of the job computes. It would need a new report from every node, and a rank that sleeps
between two tests would look busy for ever.

**Test.** `tests/known_issues/test_programs.py`.
