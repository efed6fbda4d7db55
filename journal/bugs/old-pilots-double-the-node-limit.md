# After an upgrade a site held up to twice its `node_limit`

Found by a model that looked for the mistake of [lowered-node-limit-is-ignored](lowered-node-limit-is-ignored.md) elsewhere, and shown on the scheduler alone.

**Cause.** An older release's pilots get no more jobs, so they were taken for retiring ones, which do not count against the limit since they are about to
end. But their jobs may run for days, and waiting jobs got a whole site of new pilots beside them.

**Fix.** They count, and get successors like any other pilot, until their jobs end. Their free slots do not count as supply. At a full site new jobs therefore
wait for them, or for a `drain`. Moving the old jobs at once would keep the site full, but would make every upgrade cost each job a move.

**Test.** The last two in `tests/scheduler/test_excess.py`.

**Since then,** programs of an earlier release are refused. [old-programs.md](../old-programs.md) says what became of this fix and its test.
