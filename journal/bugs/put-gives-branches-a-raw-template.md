# `put` of an edited template gives the members of `branch --template` the unfilled text, and says nothing

**Open.** `tests/known_issues/cases/put-gives-branches-a-raw-template/` shows it.

Kind: wrong answer
Rank: 2
Area: Clients
Promise: U30; `docs/steering.md`, by which a template that has not been filled is refused
Trigger: `branch spin --name gyre --array 1-2 --template nml`, and then `put gyre:1-2 nml`.
Expected: A refusal, as for a submitted array.
Got: "jobs 2-3 have nml, from now on". Both members read `seed={member}`, and complete.
Cause: A branch does not record its templates, so `_refuse_unmade` in `client/putting.py` has nothing to check. [The earlier fix](put-replaces-filled-template-with-raw-one.md) left this.
Repeats: 2 of 2
Control: The put is refused for the members of `submit --template`.
Avoid: Put each member's own filled file.
Made by: no fix
Found by: a model testing what the fixes left
