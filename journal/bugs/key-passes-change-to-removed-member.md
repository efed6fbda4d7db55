# A corrected row for a removed member passed as a repeat

Found by a model following earlier testers' leads. The submission exited 0 with the old ids, and the corrected member never ran.

**Cause.** The comparison skipped a job whose spec had been removed.

**Fix.** A removal leaves a hash of the spec with the key. It covers only fields that differ from their defaults, so a later release that adds one
keeps it. A member that an earlier release removed has none, and its key is refused as one that can no longer be compared.

**Tried and rejected.** Keeping the spec until the key goes: `remove` promises to forget the job, and a spec may be large.

**Test.** `tests/cli/test_keys.py`, `test_a_removed_member_is_still_compared`.
