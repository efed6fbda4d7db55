# You rewrite an input that a job of the stand-ins holds open and then change its mode, and the job rereads the old content and completes

**Open.** `tests/known_issues/test_stale_inputs.py` shows it.

Kind: wrong answer
Rank: 3
Area: Chains
Promise: `docs/workflows.md`, "A job fails if one shared directory would have shown it something else"
Trigger: The job has read `obs` and keeps it open. The user runs `echo new >obs; touch note; chmod 600 obs`. The job rewinds, and reads again.
Expected: It reads `FAILED`.
Got: It reads `COMPLETED`.
Cause: `_was_written_in_place` in `client/late_inputs.py` [tells a write from a move](rewind-of-replaced-file-fails-sound-job.md) by the file's last change being a write. By reading, it also misses a write where the file system keeps no times of birth.
Repeats: every time
Control: Without the `chmod` it reads `FAILED`.
Avoid: Edit a job's inputs before you submit it.
Made by: the fix for `rewind-of-replaced-file-fails-sound-job`, by reading
Found by: a model that tried what the journal called left over

No fix was tried.
