# A failed leg's delivery that had to wait arrives after the next leg's newer version, and an archiver overwrites the newer one with it

**Open.** `tests/known_issues/cases/failed-legs-file-arrives-after-its-successors/` shows it.

Kind: loss
Rank: 2
Area: Delivery
Avoid: Deliver to a folder that holds no files of those names.
Made by: no fix
Found by: a model testing the system
