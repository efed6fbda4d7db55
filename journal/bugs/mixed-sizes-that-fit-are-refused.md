# Ranks of 3, 3, 2, 2, 2 and 2 cores were refused on two nodes of 7

Found by a model that ran the known bugs. The reason said that the sites hold 12 cores.

**Cause.** Packing was greedy.

**Fix.** When the greedy ways leave ranks over and the totals fit, a search goes through the ways to fill each node. It stops after 20,000 tries, so a
very large and tight job can still be refused.

**Test.** `tests/scheduler/test_stalls.py`, `test_ranks_that_were_cut_from_whole_nodes_fit_those_nodes`.
