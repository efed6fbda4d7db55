# The stand-ins bring delivered files back to the directory, so each later job stores them again until the quota is full

**Open.** `tests/known_issues/cases/stand-ins-bring-delivered-files-back/` shows it.

Kind: hang
Rank: 2
Area: Chains
Avoid: Remove delivered files from the directory.
Made by: no fix
Found by: a model testing the system
