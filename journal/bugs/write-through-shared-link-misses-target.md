# A link with a shared target was replaced in silence

Found by a model running the known bugs. One member wrote through a link that all members have. Its fetch replaced the link, and
the target stayed old.

**Cause.** A shared target is never written, by design: one member's fetch cannot know what the others have written or will
write. But nothing said so.

**Fix.** The design stays, as docs/paths.md states it. `run` and `fetch` now name each link that gave way to the job's version,
and its target.

**Test.** `test_a_link_that_gives_way_...` in `tests/client/test_fetching_again.py`.
