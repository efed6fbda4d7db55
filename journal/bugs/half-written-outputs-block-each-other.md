# Outputs that were written together blocked each other for good

Found by a model testing the core. Four members ended together where there was room for two outputs. Both sites filled up with parts of all
four, and none completed.

**Cause.** Cuts took turns at the room, but outputs did not, and nothing freed a part of one.

**Fix.** That of [oversized-output-fills-every-site](oversized-output-fills-every-site.md). The coordinator gives turns to as many outputs
as fit with their second copies. [Room for outputs and repairs](../room-for-outputs-and-repairs.md) has the design and its costs.

**Test.** `test_outputs_that_fit_only_one_at_a_time_all_come_out_whole` in `tests/cli/test_output_turns.py`. It first took four minutes,
which looked like a fault in the turns. The cause was that a fetch keeps an output's room for two minutes, even after `remove`.
