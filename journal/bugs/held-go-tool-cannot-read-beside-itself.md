# A dynamically linked Go tool reads a file beside its own executable, and the job fails once it has been held or moved

**Fixed.**

Kind: sound job fails
Rank: 3
Area: Files
Promise: B11, a job that moves ends as an uninterrupted run does; `docs/files.md`, a script may call a static or Go tool that only reads files (F19)
Trigger: The tool lies in the input directory and calls `os.Executable`. The job is held and released, and the tool then opens a file by that path.
Expected: It reads the file.
Got: The job fails with "a process used .../tool.data without going through the C library". In release 1d6c495b the tool had the old node's path, and got "no such file".
Cause: `show_returned` in `src/towline/pilot/files/tracing/shown_paths.py` gives the tool the submitter's path, which works only while it is traced. Nothing traces it after a restore. By reading, any absolute path into the job's files that it reads from a file does the same.
Repeats: 3 of 3
Control: Passes with no hold.
Made by: no fix
Found by: a model testing the newest fixes

**Fix.** A restored thread is traced again at its first use of such a path: see [held-go-tool-under-static-launcher-fails](held-go-tool-under-static-launcher-fails.md).

Test: `test_a_dynamically_linked_go_program_uses_the_submitters_paths_after_a_move` in `tests/end_to_end/test_left_behind.py`.
