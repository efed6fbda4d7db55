# A cut is sent to two other sites, although its source is back

**Fixed.** The full test suite found it, in a build that was never released. A cut waited for its source's storage. When that returned, the cut crossed to two other sites, and counted without the site that had written it.

The source's place was kept only until some site had the cut. A retry can fetch all of it before the next probe finds the source, which then still seemed out of reach, so a third site got the place.
A try that succeeds after failures for want of the source now has the source asked at once. If that fails, the third site is asked as before.

Asking a source that seems absent after every success was rejected: a site may have had the cut all along, and a restart would then wait for a source that hangs.
[Cutting first](../cut-first-and-keep-the-ranks.md) was suspected, but the test had passed only because a probe came first.

Tests, in `tests/coordinator/test_steering.py`: `test_a_cut_whose_store_is_heard_after_its_agent_is_sent_to_one_other_site` and `test_a_source_that_returns_between_two_probes_keeps_its_place`.
