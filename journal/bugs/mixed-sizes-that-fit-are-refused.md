# Ranks of 3, 3, 2, 2, 2 and 2 cores were refused on two nodes of 7

Found by a model that ran the known bugs. The reason said that the sites hold 12 cores.

**Cause.** Packing was greedy.

**Fix.** When the greedy ways leave ranks over and the totals fit, a search goes through the ways to fill each node. It is only
for up to 16 programs on up to 64 nodes, and stops after 10,000 tries, so a large and tight job can still be refused. With no limit on the size,
one job of 2,000 programs held the scheduler up for 23 s.

**Test.** `tests/scheduler/test_stalls.py`, `test_ranks_that_were_cut_from_whole_nodes_fit_those_nodes`.
