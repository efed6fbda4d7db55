# `towline apply` widens a delivery root that is a link, and a running job then fails for good on a file that it has delivered

**Open.** `tests/known_issues/cases/widened-deliver-root-fails-running-job` shows it.

Kind: broken promise
Rank: 3
Area: Operators
Promise: `docs/adding-sites.md`, "Nothing stops until the whole change is known to be safe" (AS4, AS5); D6
Trigger: A site's root `/projects/ocean` is a link to another file system. A job has delivered a file there, and the stores have dropped it. The operator widens the root to `/projects` and runs `towline apply`. The job then reads its file.
Expected: `apply` refuses, or the job goes on.
Got: `apply` exits 0. The job fails with "has been changed, moved or closed to Towline", though the file is whole and in its place.
Cause: `Change.narrowed_roots` in `admin/change.py` compares paths as written, so the parent passes for a cover of the old root. `_is_below_a_root` in `store/server/in_place_reads.py` compares real paths. By reading, widening `/scratch/{user}` to `/scratch` does the same to a user whose folder is a link.
Repeats: 2 of 2
Control: Passes if the root is a plain folder.
Avoid: Keep the old root listed beside its parent.
Made by: no fix; it is left over by 4cb7072f, the fix of `edited-deliver-root-fails-running-job`
Found by: a model testing the newest fixes

No fix was tried. Only the site knows its real paths, and refusing every widened root would turn away sound edits.
