# An output that fitted nowhere filled every site

Found by a model testing the core. A job ended with 150 MB where each of three sites had 120. All three filled up with parts of it, so that
no other job counted a checkpoint.

**Cause.** The lead tried each site in turn, every second, and all that it wrote stayed under the incarnation's hold.

**Fix.** A try that finds no room gives up its hold. The lead weighs the output, and waits until the coordinator names a site with room.
[Room for outputs and repairs](../room-for-outputs-and-repairs.md) has the design and its costs.

**Test.** `test_an_output_that_fits_nowhere_leaves_the_room_to_other_jobs` in `tests/cli/test_output_turns.py`.
