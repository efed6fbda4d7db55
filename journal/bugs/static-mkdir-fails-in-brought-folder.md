# A static tool runs mkdir -p on an existing brought folder by the path that getcwd gave, and at a site the job fails

**Fixed.** No release had this bug.

Kind: sound job fails
Rank: 3
Area: Files
Promise: `docs/files.md`, a script may call a static tool that only reads files (F19); B11
Trigger: A static tool stands in a folder of `--bring`, and runs `mkdir -p $(pwd -P)`, which changes nothing. The site lacks the folder.
Expected: It succeeds, as it does in release 1d6c495b.
Got: "can't create directory '.../data/': Read-only file system", and the job fails with "tried to change". If the node lacks the parent too, `mkdir` gets `ENOENT` and the job goes on.
Cause: `getcwd` now gives the submitter's path of a brought folder, but `places_on_disk` in `src/towline/pilot/files/tracing/shown_paths.py` leads the calls of `OTHER_PATHS` only into mounts. By reading, `getxattr`, `listxattr` and `inotify_add_watch` miss a brought file in the same way.
Repeats: 3 of 3
Control: Passes with a dynamically linked shell and `mkdir`.
Made by: c6b47fe6
Found by: a model testing the newest fixes

**Fix.** The node records each brought folder whose path a traced program was shown (`pilot/files/tracing/shown_copies.py`). A path that the node lacks, in such a folder or on the way to one, is led to the copy in all of those calls. So is an `open` that would create a file there: it had begun to get `ENOENT` with no word from Towline, and fails the job again as a change to brought files.

Leading every path whose parent is in the bundle was rejected by reading: a tool that tries to save its history in a home that the site lacks would fail the job. The fix costs an `lstat` for each such call, once a folder has been shown.

Test: `test_a_static_tool_finds_the_brought_folder_that_it_was_shown_and_may_not_change_it` in `tests/end_to_end/test_left_behind.py`.
