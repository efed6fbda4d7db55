# After a move, Fortran's INQUIRE said that an open input was not open

Found by a model testing real programs. The model opened its forcing again, read it from the top, and completed with a wrong total.

**Cause.** `stat` showed lasting device and inode numbers only in the working directory. libgfortran and HDF5 know a file by that pair.

**Fix.** At level 2 every regular file, directory and link outside gets one made-up device, and a number hashed from its real path on the
submitter's machine (`pilot/files/outside/identities.py`). A process asks once for each file and node. `/proc` and `/sys` are left alone. Where
the job may change names, a file keeps its number when renamed, its successor gets another, and checkpoints store those exceptions.

| Option | Why not |
|---|---|
| Hash the path in C at each `stat` | A renamed file changes its number, hard links differ, and C cannot know a brought folder's time. |
| Translate only the open files' numbers, at a restore | Misses numbers that a program remembers of closed files, and those that ranks compare. |

A job that an earlier release launched keeps the node's numbers, since its processes remember them. A site's file with several hard links
gets the number of the name by which a node first meets it.

**Test.** `tests/files/test_outside_identities.py`.
