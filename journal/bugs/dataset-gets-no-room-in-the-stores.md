# A dataset's file is at one site whose store has no room for it, and the submission is refused though two other sites have room

**Open.** `tests/known_issues/cases/dataset-gets-no-room-in-the-stores/` shows it.

Kind: broken promise
Rank: 3
Area: Datasets
Promise: `docs/datasets.md`: a file that only one site has is copied to two sites' stores. `docs/promises.md`: if a store is full, copies go to another site.
Trigger: Only east has a file of 30 MB, and its store has a quota of 20 MB. Two other sites have no quota.
Expected: Those two store it.
Got: `submit` exits 1 with "the dataset era could not be stored". In another run, no older checkpoint was freed for such a file either, though that would have made its room.
Cause: `store_files` in `client/datasets.py` has the holder write only to its own store. It does not go through `upload_to_any_site`, which tries other sites and has room made.
Repeats: 3 of 3, one of them at the release.
Control: The same file as an input is accepted.
Avoid: Copy the file to a second site, as the refusal says.
Made by: no fix
Found by: a model testing the stores
