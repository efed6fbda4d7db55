# full-rank-holds-back-small-messages

Found by a model testing the fixes to MPI. After the fix of [flood-is-buffered-without-bound](flood-is-buffered-without-bound.md), a rank
that used 90% of its memory stood still for 10 minutes on 60 MB of small messages that fitted.

**Cause.** That fix kept a tenth of the rank's limit free, and a twentieth of the node's memory.

**Fix.** It keeps 16 MB, and a hundredth of the node's. Since each relief takes only an eighth of what is left, no more is needed.

**Test.** `test_a_rank_with_little_memory_left_still_buffers_what_fits` in `tests/other_mpis/test_transfers.py`.
