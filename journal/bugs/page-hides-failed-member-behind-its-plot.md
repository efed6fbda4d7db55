# `status` and the page showed a failed member as completed

**Fixed.** A model testing the web page found it. A script queued a plot with `afterany` and then ran the model, which failed. The member's row read "plot, leg 2, completed", and the array "3 completed".

**Cause.** The only job that a leg had submitted counted as its next leg, and a row showed the last leg.

**Fix.** [A side job is never a leg](../chain-places.md), and a member's row shows its worst job.

**Tests.** `test_a_plot_is_no_leg_and_hides_no_failure` and the one after it, in `tests/coordinator/test_chain_places.py`.
