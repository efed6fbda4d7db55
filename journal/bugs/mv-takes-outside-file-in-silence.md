# A job moves a file out of a folder that it may not change, into one of `TOWLINE_WRITABLE`, and completes

**Open.** `tests/known_issues/cases/mv-takes-outside-file-in-silence/` shows it.

Kind: broken promise
Rank: 3
Area: Files
Promise: docs/files.md, of a program that "Changes a file outside": "Each of these fails the job, and names the file." `TOWLINE_WRITABLE` only "allows changes below those directories".
Trigger: `mv /archive/restart /scratch/`, where both lie on one file system and only `/scratch` is in `TOWLINE_WRITABLE`.
Expected: the job fails and names the file, as it does for `rm`, and the file stays.
Got: the file leaves the archive, and the job completes. Nothing rolls that back, so a restart from an earlier checkpoint would not find it.
Cause: native/files/names.c:314, only read. For a rename between two places outside, only the new name is judged.
Repeats: 3 of 3
Control: with `cp` and `rm`, the job fails and names the file, which stays.
Known: no
Fix: judge both names. That needs the fix of `mv-n-overwrites-unopened-file`, since two equal requests in one call now share one answer. `on_link` also judges only the new name.
Found by: the tester of the working directory
