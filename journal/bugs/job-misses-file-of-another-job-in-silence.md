# A job missed another job's new file, and completed if no poll came in between

Found by the tester of chains.

**Cause.** A file counted only from when it lay in the user's directory, and not from when its job wrote it.

**Fix.** A poll records the writes of every ended job, asked about or not, before it judges one. If the writer ends later, it carries the failure: see [stale-versions](../stale-versions.md).

**Test.** `tests/end_to_end/test_rivals.py`.

**For users.** Under `1d6c495b`, a job of the stand-ins could complete with its default though an unordered job had already made the file that it looked for.
