# A leg changes the mode of a file that the leg before has delivered, and the delivered file keeps its old mode

**Open.** `tests/known_issues/cases/later-legs-chmod-is-not-delivered/` shows it.

Kind: broken promise
Rank: 3
Area: Delivery
Promise: D10, D8
Trigger: Leg 1 delivers `history.nc` with mode 644. Leg 2 runs `chmod 600 history.nc`.
Expected: The delivered file has mode 600.
Got: It stays readable for all, and the leg completes.
Cause: `Judge.look_at` in `store/server/delivery/judging.py` enters a dropped file as `inherited` without `adopt`.
Repeats: 2 of 2, and twice in random chains
Control: Passes if leg 1 sets the mode.
Avoid: Set a file's mode in the job that writes it.
Made by: no fix
Found by: a model testing chains with delivery, branches and reruns
