# The template of a branch is a link, and members silently keep the old file under its other name

**Open.** `tests/known_issues/cases/branch-template-misses-links-target/` shows it.

Kind: wrong answer
Rank: 3
Area: Clients
Promise: B13, never a wrong answer
Trigger: `input.nml` leads to `ocean.nml`, and the job reads both after `branch --template input.nml`. A hard link is missed too.
Expected: Both names show the filled text, as after `put`.
Got: The member completes, having read `visc=1` and `visc=0`.
Cause: `put_files` in `store/tree_in.py` looks up no real names for a filled text.
Repeats: 2 of 2
Control: Passes with `--template ocean.nml`.
Avoid: Name the target of the link.
Made by: no fix; 47e0bc13 mended it for plain files
Found by: a model testing the recent fixes
