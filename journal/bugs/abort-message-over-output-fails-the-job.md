# glibc prints its last words for a tool that runs under `>log 2>log`, and the job fails with a false cause

**Open.** `tests/known_issues/cases/abort-message-over-output-fails-the-job/` shows it.

Kind: broken promise
Rank: 3
Area: Files
Promise: `docs/batch-scripts.md`, "Submit a script for Slurm or PBS as it is"
Trigger: A tool has printed to a file, and glibc then reports a double free through a second descriptor at the file's start. The script has a fallback.
Expected: The message overwrites the output, and the script goes on.
Got: The job fails with "log was changed without going through the C library".
Cause: `GlibcMessages` in `pilot/files/tracing/glibc_messages.py` [follows only writes that extend a file](loaders-warning-fails-the-job.md), since the file's size is what shows that the write has ended.
Repeats: 2 of 2
Control: Passes with `>log 2>&1`.
Avoid: Write `2>&1`.
Made by: no fix
Found by: the model that fixed which library a job loads
