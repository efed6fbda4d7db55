# An absolute link into the working directory has a size that depends on the node, so `git status` in the job calls it modified

**Fixed.** `tests/files/test_link_sizes.py` shows it.

Kind: wrong answer
Rank: 3
Area: Files
Promise: `docs/paths.md`, "A link stays a link" with the same text (F24); `docs/files.md`, "Modes, times, links ... are kept" (F7)
Trigger: A link, among the inputs or made by the job, has an absolute text that leads into the job's files, as after `ln -s $PWD/grid.1991 grid`. The job calls `lstat` on it.
Expected: `st_size` is the length of the text, as POSIX requires.
Got: It is longer by the length of the node's private path, some 70 bytes. `git status` prints " M grid" in a clean repository, and `ls -l` and `stat` print what differs from site to site.
Cause: `link_on_disk` in `native/files/mapping.c` puts the node's root before the text. `readlink` takes it off again, but `native/files/status.c` passes the disk's size on.
Repeats: 2 of 2
Control: Passes with a relative link.
Made by: no fix
Found by: a model testing what unchanged programs see

`stat` of one of the job's links now reads the link, and gives the length of the text that `readlink` shows (`show_link_size` in `native/files/view.c`). It costs one more system call for each `lstat` of a link. A static program still gets the size on the disk.
