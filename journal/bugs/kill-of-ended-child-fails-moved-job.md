# The kill of an ended child fails a job that has moved

**Fixed.** A model testing the known bugs found it. Each rank's script ended with `kill $child` for a child that had long ended. After one move the job failed on that line, since no site held its cells. It had run at `deaa6be6`.

`cell.c` guessed whether an absent process might be another rank's, from the id's generation, the signal, and whether MPI had been opened. The guess is gone: [the proxy asks the cell's nodes](../signs-from-misses.md).

Tests: `tests/end_to_end/test_cells.py`, `test_the_kill_of_a_child_that_ended_before_a_move_needs_no_whole_cell`, and `tests/fabric/test_cell_signs.py`.
