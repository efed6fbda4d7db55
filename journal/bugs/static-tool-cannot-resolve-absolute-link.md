# A static tool resolves a path of the job, and is silently told that the file is absent, or gets the node's private path

**Fixed.** `test_a_static_program_is_told_the_submitters_paths` in `tests/files/test_unobserved.py` shows it.

Kind: wrong answer
Rank: 3
Area: Files
Promise: `docs/files.md`, a script may call a static or Go tool that only reads files; it sees the submitter's paths, or the job fails (F19)
Trigger: A static tool calls `realpath` on a file behind an absolute link into the working directory, or `readlink` on that link, or `getcwd`.
Expected: The submitter's path, or a failed job.
Got: `realpath` through the link fails, although `open` works. `readlink`, `getcwd` and `realpath` of a relative path give `.../files/submitter/...` on the node, which is gone after a move and ends up in the results. The job completes.
Cause: `src/towline/pilot/files/tracing/` leads the paths that a raw call is given, but not those that it returns. So the tool sees the text of `link_on_disk` (`native/files/mapping.c`), and cannot walk that from the root.
Repeats: 2 of 2
Control: Passes if the tool is linked dynamically.
Made by: no fix
Found by: a model testing what unchanged programs see

The tracer now changes what `getcwd`, `readlink` and `readlinkat` return to the submitter's path, in the program's buffer. The program's later calls on that path are led to the job's copy, as any others are. It costs a read and a write of the program's memory for each such call.

An absolute path into the job's files that such a tool gets as an argument or a variable is still replaced by one below `/dev/fd/800`, for nodes that forbid tracing. A tool [cannot resolve that path](static-tool-cannot-resolve-absolute-argument.md).
