# The simulation calls it a breach when a slow node makes a step outlast four pilots

**Fixed.** The checker was wrong. `test_a_step_may_outlast_its_pilots_only_for_a_slow_node` shows it.

Kind: wrong test
Rank: 3
Area: Simulation
Promise: `docs/promises.md`, "With `--checkpoint files`, no pilot lives long enough for one of its steps": it fails after about four pilots
Trigger: A job of 25 rounds needs at most 35 s, and its pilots give it 44 s. The fault `node_slow` halves a machine's speed for 190 s, and all four pilots get that machine.
Expected: No breach. The runs reached 21, 22, 23 and 23 rounds, so the job's reason is true.
Got: "job 3 failed: it has restarted 4 times and reached no checkpoint".
Cause: `_has_too_long_a_step` in `tests/simulation/checker.py` bounded a step's length as if every machine were sound.
Repeats: Always
Control: A job that is as slow with no fault is still a breach.
Made by: no fix
Found by: the simulation, seed 770128 at 151cd78b

**Fix.** See [the changed check](../changed-tests/simulation-seeds.md). Towline is unchanged: it calls a node slow only after 80 s of comparison with a faster past, and this job had neither.
