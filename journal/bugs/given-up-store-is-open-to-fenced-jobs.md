# A store gets a new `path` with `towline apply`, and every fenced job can then read all users' data in the old folder

**Fixed.** `test_a_folder_that_a_store_has_given_up_stays_closed_while_its_data_is_there` shows it.

Kind: security
Rank: 2
Area: Security
Promise: `docs/security.md`: the stores and other jobs' files are closed to a fenced job (A19).
Trigger: A store lies outside the site's home, as with `add-site --store`. The operator gives it a new `path` and runs `towline apply`, which leaves the old folder as it is and says nothing of it.
Expected: The old folder stays closed, as the home of a site that has left does. Or `apply` says that it must be deleted or listed in `hidden`.
Got: `apply` exits 0. Bob's next job greps the old folder, and prints the text of Ann's input. All inputs, variables, process images and outputs that the store held are open in that way.
Cause: `towlines_data` (`host/private_places.py`) takes the paths from the present `deployment.toml` only. `Fencing.note_homes` remembers homes, but nothing remembers a `path`. By reading, the same holds for a coordinator's old `path`, for the store of a site that is taken out on a shared file system, and for a dataset or a destination that holds such a folder.
Repeats: 2 of 2
Control: The same job reads nothing after an edit that keeps the `path`.
Made by: no fix
Found by: a model testing the operator's side

**Fix.** As it starts, a store server or a coordinator notes its folder in its home, with the name of an entry that only such a folder has. The fence, datasets and destinations keep out of every noted folder that still has that entry. So a folder that is emptied and used for other things is open again.

| Option | Why not |
|---|---|
| `apply` adds the old folder to `hidden` | It misses edits by hand, and rewrites the operator's file. |
| The coordinator remembers the folders, as it does homes | Only proxies are told of those, so a dataset could still hold the folder. |

**Cost.** One small file for each folder, and one `stat` of each when a fence is planned. A disk that hangs holds that up until its note is deleted. A folder that was given up under an earlier release has no note.

**For users.** If a store or a coordinator was given a new `path` outside its home, delete the old folder or list it in `hidden`: fenced jobs could read it.
