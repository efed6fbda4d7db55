# A server in a one-task step cannot be reached

**Fixed.** A model testing TCP within a job found it. A script started four workers with `srun -n 1`, and the two on the cell's second node refused every connection, with nothing to name the cause.

`listen` is a sign only in a step with several ranks in the cell, and a connection goes to the node of its host's first slot. A refused connection now [asks the cell's nodes](../signs-from-misses.md) whether one of the
others has that listener. If so the cells become whole, or the job fails with the `--ranks-per-cell` to give. Taking each such `listen` for a sign would fail a wide job whose `srun -n 1 python plot.py` opens a port that nobody uses.

Test: `tests/end_to_end/test_cells.py`, `test_a_miss_of_an_abstract_socket_or_of_a_one_task_steps_listener_is_a_sign`.
