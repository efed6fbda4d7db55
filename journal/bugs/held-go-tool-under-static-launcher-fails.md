# A static launcher starts a dynamically linked Go tool with an absolute path, and the job fails once it has been held or moved

**Fixed.** No release had this bug.

Kind: sound job fails
Rank: 3
Area: Files
Promise: B11, a job that moves ends as an uninterrupted run does; `docs/files.md`, a script may call a static or Go tool that only reads files (F19)
Trigger: `busybox env ./tool $PWD/tool.data`, where the tool is written in Go and linked dynamically. The job is held and released before the tool opens that file.
Expected: The tool reads the file, as it does in release 1d6c495b.
Got: The job fails with "a process used .../tool.data without going through the C library".
Cause: `restore_words` in `src/towline/pilot/files/tracing/shown_paths.py` gives the static launcher the submitter's paths, which it passes on to the Go tool. 88f2b75a spares only a Go tool that is the first traced program. A checkpoint holds the tool, and nothing traces it after the restore.
Repeats: 2 of 2
Control: Passes with no hold.
Made by: c6b47fe6
Found by: a model testing the newest fixes

**Fix.** When the guard holds a call of a dynamically linked Go program whose path it would have to refuse, the tracer attaches to that thread, which makes the call again and stays traced (`Tracer.follow_again`). The job fails only if the call is still waiting after that. Only calls that used to fail the job take this way.

Replacing the words again when a static tool starts a Go tool was rejected: it would bring back `/dev/fd/800` in what the tool prints, and miss paths that it gets in other ways.

**Cost.** Such a thread stops at each system call again, as it did before the move. The fix needs `ptrace` and Linux 5.8 on the node that restores the job.

Test: `test_a_dynamically_linked_go_program_uses_the_submitters_paths_after_a_move` in `tests/end_to_end/test_left_behind.py`.
