# A store server of `e28670a` whose disk is completely full does not start after the upgrade

**Open.** `tests/known_issues/test_disks.py` shows it.

Kind: failure
Rank: 3
Area: Stores
Promise: `docs/operations.md`, each release opens what earlier ones stored (O18)
Trigger: An index of version 1 lies on a file system with no free block.
Expected: The server starts.
Got: The index cannot be opened: "database or disk is full". Nothing is lost.
Cause: Its migration needs a few pages, and that release kept [no ballast](full-disk-stopped-an-index-migration.md).
Repeats: every time
Control: An index of version 2 opens, by its ballast.
Avoid: Free some room on that disk before you upgrade.
Made by: no fix
Found by: a model that tried what the journal called left over

It was shown at unit level only. No fix was tried.
