# A member that waited for room kept its array's turn

Suspected by a model reading the code, and then shown in the simulation. In an array with `%1`, a member that had used three pilots with no room for
its output waited without slots, and no other member ran, whatever its size.

**Cause.** Turns passed over members that were held or needed other jobs, but not over these.

**Fix.** Such a member leaves the line, and joins it again when there is room.

**Test.** `test_a_member_that_waits_for_room_leaves_its_turn_to_the_next` in `tests/coordinator/test_pilot_accounts.py`.
