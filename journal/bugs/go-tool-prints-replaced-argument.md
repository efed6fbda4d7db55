# A dynamically linked Go tool that is given an absolute path into the job's files sees it below /dev/fd/800

**Fixed by a rule.** No image holds a process that Towline traces (`pilot/image/isolation.py`), so none is ever restored untraced. So its words can be put back. `test_no_image_holds_a_dynamically_linked_go_program_so_it_keeps_the_submitters_paths` shows it.

Kind: wrong answer
Rank: 3
Area: Files
Promise: `docs/files.md`, a script may call a static or Go tool that only reads files; it sees the submitter's paths, or the job fails (F19)
Trigger: A script runs `./tool $PWD/wind.nc`. The tool is written in Go, is linked dynamically, and prints its argument.
Expected: The submitter's path.
Got: `/dev/fd/800/submitter/` and that path. It leads to the right file on every node, but to none outside the job.
Cause: `with_real_path` in `native/files/static_programs.c` replaces the word, and `restore_words` in `src/towline/pilot/files/tracing/shown_paths.py` puts it back only for a static tool.
Repeats: 2 of 2
Control: Passes if the tool is built with `CGO_ENABLED=0`.
Avoid: Build the tool with `CGO_ENABLED=0`, or give it relative paths.
Made by: no fix
Found by: a model that mended the paths that static tools see

**Tried.** Putting the words back for these tools too gave the right paths. But a checkpoint can hold such a tool, and the tracer does not follow it after a restore. By reading, its next use of the submitter's path would then fail a job that runs rightly today, so that was undone. A restored thread is [now traced again](held-go-tool-under-static-launcher-fails.md), but only at a call that the guard checks. A fix must first cover the others, such as `connect`, and restores on nodes without `ptrace`.
