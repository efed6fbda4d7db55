# A job sets the times of a folder outside its directory, and is not failed for that

**Fixed.** `test_a_change_outside_is_refused_unless_its_directory_was_named` in `tests/files/test_refusals.py` shows it.

Kind: broken promise
Rank: 3
Area: Files
Promise: `docs/files.md`, a change to the times of a file outside fails the job (F15)
Trigger: `towline run -n 1 touch -d 2001-01-01 FOLDER`, for a folder outside.
Expected: The job fails, and names the folder.
Got: It completes. On one machine the real folder has the new time. By reading, a brought folder loses it at a move. A link's own times pass too.
Cause: `touch_outside` in `native/files/outside.c` [judges only a folder's mode](chmod-outside-is-lost-at-a-move.md).
Repeats: every time
Control: A regular file's times are judged.
Avoid: Name the folder with `--writes`.
Made by: no fix
Found by: a model that tried what the journal called left over

**Fix.** The times of a folder or a link outside are judged like a file's. That was first put off, since `cp -a` and `tar` set the times of the
folder that they fill. But a job may fill only a folder that it has named, and there it may set the times too.
