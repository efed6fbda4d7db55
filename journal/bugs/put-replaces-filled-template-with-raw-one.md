# `put` of an array's edited template replaces each member's filled file with the unfilled text, and says nothing

**Open.** `tests/known_issues/cases/put-replaces-filled-template-with-raw-one/` shows it.

Kind: wrong answer
Rank: 3
Area: Clients
Promise: docs/jobs.md, "With `--template data`, each member gets the input file `data` with its own values filled in."
Trigger: The user changes an end time in the template, and runs `towline put gyre:1-2 nml`.
Expected: Each member keeps its own values, or the put is refused or warns that the file is a template.
Got: "jobs 2-3 have nml, from now on". Both members then read `seed={member}`, and complete.
Cause: client/putting.py, `put`, sends the file as it is, and nothing asks whether its place holds a filled template. Read; the effect was seen.
Repeats: 3 of 3
Control: Without the put they read their own seeds.
Known: no. `input-from-overrides-template` was the same for `--input-from`.
Fix: Fill the file for each member, or refuse it with a remedy, if the inputs mark its place as filled and it has placeholders.
Found by: the tester of the command line and the Python API
