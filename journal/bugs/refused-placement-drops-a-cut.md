# A placement that came to nothing dropped the job's stored cut

A lead from a model's reading, which repeated in the simulation once the refusal was forced.

**Cause.** `_place` dropped the cuts and the output that did not count yet, and only then found that a pilot had gone.

**Fix.** It looks at the pilots first.

**Test.** `test_a_placement_that_comes_to_nothing_drops_no_cut` in `tests/coordinator/test_controls.py`.
