# A dead mount that the job never uses made `submit` hang

**How it showed.** With a FUSE mount that nobody serves beside a folder above the inputs, `submit` printed nothing for 90 s, while the job's script ran by itself.

**Cause.** The survey calls `stat` on every folder of each directory that it lists, and it always lists `/`. Its time limit was tested only between directories.

**Fix.** Before the survey touches a mount point, a thread asks that mount for `statvfs`, and is left behind after 2 s (`programs/mounts.py`). A silent mount is not surveyed, so
a node never assumes that a file there was absent. A slow mount that is taken for dead therefore costs no right answer.

| Option that lost, by reasoning | Why |
|---|---|
| Leave out all network mounts | At a centre the home and the projects are such mounts, and the survey is there for them. |
| List every directory in a thread | A hand-over for each of some 5,000 directories, to guard the few that are mount points. |

**Left.** A server that dies between the question and the listing still holds `submit` up, as it would the user's shell.

**Test.** `tests/programs/test_dead_mounts.py`.
