# One dead store host cost nearly every member of a storm twice its work

**Fixed,** as far as a site's links can copy a storm within the lead. A model testing storms found it. Four members were saved and stopped, and a host vanished a second later. Most stood still for 74 to 92 s and then redid 59 to 70 s, though their pilots had had 29 s left.

**Cause.** The ranks are a cut's only other copy, and they were killed as soon as it was stored. A member that ran on to its kill had no recent checkpoint either.

**Fix.** Ranks stay parked until their cut counts, and a job that runs on does so behind a cut that is copied. See [the decision](../cut-first-and-keep-the-ranks.md), which has the figures.

**The script that showed it now passes without testing anything,** since it kills the host only after the stop. Its replacements kill the host while the copy waits, and as the pilot ends.

**Tests.** `tests/coordinator/test_last_cuts.py`, `test_a_host_that_dies_while_the_ranks_live_costs_no_work` and `test_a_host_that_dies_as_the_pilot_ends_costs_the_lead`.
