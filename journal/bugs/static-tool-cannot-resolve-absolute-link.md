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

A model that tried this fix at a site found what it had left, and one thing that it had broken. `pilot/files/tracing/shown_paths.py` now has the whole of it.

| What went wrong | Fix |
|---|---|
| A path that the tool got as an argument or a variable began with `/dev/fd/800/submitter`, and `realpath` of it gave `ELOOP`. | The file library still replaces such paths, since it cannot know whether the tool will be traced. The tracer puts the submitter's back once the tool has started. |
| In a brought folder or in `$TMPDIR`, the tool still got the node's path. | These are shown too. The links in `/proc` that lead to `$TMPDIR` pass for directories, as under the file library. |
| `mkdir -p` of an existing folder, by the path that `getcwd` now gave, failed the job. This one was new. | Every other call that takes a path is led into the mounts, and so are `connect` and `bind`. So is the loader of a child whose `LD_` variables have such a path. |
| `realpath` did not see the submitter's links on the way to the input directory. | A call that does not follow a last link gets the stand-in. |
| A buffer with room for the submitter's path, but not for the node's, got `ERANGE` or a part of the node's. | The tracer reads the text afresh. |

A wrong guess: that the tracer stays with a dynamically linked child until the shim has started. It lets go as `execve` returns, and now stays only if that child's loader needs it.

The path that is put back has its links resolved, all but the last, so it names the same file and may differ in its words from what the script wrote. An argument in `$TMPDIR` begins with `/dev/fd/800/scratch`, which is the same place on every node. A script that such a tool starts by an absolute path has a `$0` below `/dev/fd/800`. A dynamically linked Go tool keeps the replaced words: [go-tool-prints-replaced-argument](go-tool-prints-replaced-argument.md).

Tests: `test_a_static_tool_is_shown_the_submitters_paths_and_can_use_them` in `tests/end_to_end/test_left_behind.py`, and `test_a_static_program_can_pass_on_the_paths_that_it_is_shown` in `tests/files/test_unobserved.py`.
