# A file was dropped after its link had moved on

Fixed, and never released. Found by a model that tested [delivery](../delivery.md).

**How it showed.** `hist.link -> a` matched, so `a` was delivered as `DIR/hist.link`. The job pointed the link at `b`. While that next checkpoint was being delivered, a third cut dropped `a` on the strength of
the first round. The second round then replaced `DIR/hist.link`, and set nothing aside, since none of its roots named that place. `a` was nowhere. On real processes, a sparse file of 12 GB made the round slow enough.

**Cause.** A drop is safe because a place gets new content only if its file changes. That is untrue of a place that a link gave.

**Fix.** The offer names each link on the way, and the nodes require those to be unchanged too. Having the server set aside whatever it has offered would not outlive its restart.
Never dropping through links would fail the common `history -> /scratch/...`.

**Tests.** `tests/files/test_dropping.py`, and `test_a_file_is_offered_with_the_links_that_gave_it_its_place`.
