# A static tool resolves an absolute path that it gets as an argument, and is silently told that the job's file is absent

**Fixed.** [static-tool-cannot-resolve-absolute-link](static-tool-cannot-resolve-absolute-link.md) has the fix and its tests.

Kind: wrong answer
Rank: 3
Area: Files
Promise: `docs/files.md`, a script may call a static or Go tool that only reads files (F19)
Trigger: A script runs `./locate $PWD/wind.nc`, and that static tool calls `realpath`.
Expected: The submitter's path.
Got: `realpath` fails with `ELOOP`, although `open` works, and the job completes.
Cause: `with_real_path` in `native/files/static_programs.c` gives the tool a path below `/dev/fd/800`. That link leads to the top of the job's files, and `RawPaths.detour` leads a `readlink` of the top back to the link. Without that loop, the tool would get the node's private path.
Repeats: 2 of 2
Control: Passes with a relative path.
Made by: no fix
Found by: the model that fixed which library a job loads
