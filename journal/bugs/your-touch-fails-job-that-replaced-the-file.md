# You `touch` a file that a job of the stand-ins has replaced but not yet brought back, and that job reads `FAILED`

**Open.** `tests/known_issues/test_stale_inputs.py` shows it.

Kind: sound job fails
Rank: 3
Area: Chains
Promise: `docs/workflows.md`, only a file that another program also wrote fails a job (W9)
Trigger: A job replaces `state` and ends. The user runs `touch state` before the next poll.
Expected: The job reads `COMPLETED`, and `state` is its version.
Got: It reads `FAILED`, the old content stays, and its version is `state.job-ID`. A next leg that has read the file fails too.
Cause: Not traced. The new time passes for a write, though the content is the input's.
Repeats: every time
Control: Without the `touch` it completes.
Avoid: Run `squeue` before you touch a job's files.
Made by: not looked into
Found by: a model that tried what the journal called left over

No fix was tried.
