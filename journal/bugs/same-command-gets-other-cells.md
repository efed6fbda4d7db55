# The same command gets other cells the second time

**Fixed.** A model testing the known bugs found it. A job whose memory let a node hold two of its ranks saw one cell of four before the site had had a pilot, and two cells of two afterwards.

Cells were sized by the scheduler's `ranks_per_node`, which uses the memory that pilots have shown. They are now sized by what `deployment.toml` states. A later leg that asks for the same
as its caller keeps the caller's size, so an edit of the deployment does not change an experiment in its middle.

Going by stated sizes alone would have refused a job that shares memory, and whose cells turn out to be too large for the real nodes. That job ran at `27477069`, so it still gets smaller cells.
`Cells.divided_from` records that, and `submit`, `run` and the history warn. A table of earlier commands' sizes was rejected, since stated sizes change only by an operator's edit.

The cost: on a site with no `memory_per_node_bytes`, a job whose memory is too large for a whole cell, and whose sharing shows only when it runs, now fails with the `--ranks-per-cell` to give.
Before, it did so only until the site's first pilot had run.

Tests: `tests/end_to_end/test_cells.py`, `test_the_memory_that_pilots_have_shown_changes_no_cell_in_silence`, and
`tests/coordinator/test_queue_calls.py`, `test_a_leg_that_asks_for_the_same_keeps_its_callers_cells`.
