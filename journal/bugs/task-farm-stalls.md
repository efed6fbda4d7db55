# A script starts 1,200 background `srun`s on four slots and waits, and the farm crawls, though the same steps take half a minute when started four at a time.

**Open.** `tests/known_issues/cases/task-farm-stalls/` shows it.

Kind: hang
Rank: 2
Area: Launchers
Promise: docs/batch-scripts.md: "If slots are in use: Waits, unless it has `--overlap`".
Trigger: `for i in $(seq 1200); do srun -n 1 --exact touch done.$i & done; wait`, the usual task farm.
Expected: About as long as the same steps take through `xargs -P 4`.
Got: After 93 s, 256 of 1,200 steps had run, where four at a time took 34 s. 400 steps took 19 s. The cost grows with the square of the number that wait.
Cause: src/towline/pilot/lead/launched_steps.py:247 wakes every waiting step at each change of the slots, and each runs `choose_slots`, once in the wait and again under the lock. Each also looks for its launcher four times a second (line 220). Only read. With over 1,023 waiting, no checkpoint can hold the script either (docs/unchanged.md).
Repeats: 2 of 2
Control: With `xargs -P 4` the same 1,200 steps end within the limit.
Known: It was on the list of bugs without a script.
Fix: Keep the waiting steps in one queue, and try only one of each shape when slots come free. Learn of a launcher's end from its connection or a pidfd.
Found by: the tester of batch scripts
