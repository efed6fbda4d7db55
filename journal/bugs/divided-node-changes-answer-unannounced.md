# A divided node changes the answer, and only the history says so

**Fixed.** A model testing the known bugs found it. A script asked for a node of four ranks that share a window, the sites' nodes held two, and `run` printed the answer for two without a word.

The warning was made in the coordinator, for the history alone, and only for a script that had asked for nodes. It is now a function of the spec in `protocol/cells.py`, and the client
prints it once the job is acknowledged. It also covers a script with only `--ntasks`, which is told of one node. A job whose cells become whole later gets it in its history then.

Refusing such a job was rejected. Submission sees only the symbol `MPI_Win_allocate_shared`, which many libraries have and never call, so it would refuse jobs that have always run rightly.

Test: `tests/end_to_end/test_cells.py`, `test_run_says_if_ranks_that_share_memory_see_smaller_nodes_than_their_script`.
