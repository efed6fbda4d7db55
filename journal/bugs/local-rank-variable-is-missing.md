# local-rank-variable-is-missing

Found by a model testing real programs. A script's step for the first rank of each node was run by nobody, since `MPI_LOCALRANKID` was
unset.

**Cause.** Only the variables for the rank and the size were set.

**Fix.** Each rank gets the variables of MPICH's and Open MPI's launchers for its place on a node, as a node of its own
(`pilot/fabric/environment.py`, `other_mpis.py`).

**Test.** `test_a_script_finds_each_rank_alone_on_its_node` in `tests/other_mpis/test_transfers.py`.
