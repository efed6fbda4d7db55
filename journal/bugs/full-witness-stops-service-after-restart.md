# A restarted coordinator answers nothing if the other site's store has a full disk and has missed commits

**Open.** `tests/known_issues/cases/full-witness-stops-service-after-restart/` shows it.

Kind: hang
Rank: 2
Area: Stores
Avoid: Free some room on that disk.
Made by: no fix
Found by: a model testing the system
