# The user changes only modes while a chain runs, and the next leg reads `FAILED` for a stale version

**Open.** `tests/known_issues/cases/your-chmod-fails-next-leg/` shows it.

Kind: failure
Rank: 2
Area: Chains
Promise: W5; `docs/workflows.md`, "Equal content does not count"
Trigger: Leg 1 has rewritten its restart file, and has not come back. The user runs `chmod -R g+w .`, and leg 2 then reads the file.
Expected: Both complete.
Got: Leg 2 reads leg 1's version, and is `FAILED`: "it read restart as it was at its submission".
Cause: The change time makes the file a candidate. `_users_change` in `client/late_inputs.py` compares it with the version that leg 1 gave, and not with the one that the user submitted.
Repeats: 3 of 3
Control: Passes without the `chmod`.
Avoid: Change modes, groups and links of a chain's files only once it has ended.
Made by: 3a4d901b
Found by: a model that tried to break the fixes
