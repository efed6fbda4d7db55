# A script with `--exclusive -n 2` mentions a step of 512 ranks that it never runs, and each rank gets 256 cores and threads

**Open.** `tests/known_issues/cases/unused-step-inflates-exclusive-job/` shows it.

Kind: wrong answer
Rank: 2
Area: Queue
Promise: BS8, LA3
Trigger: A large count in a branch that is not taken, or in a here-document for another job.
Expected: Two ranks with one core each.
Got: Two ranks with `OMP_NUM_THREADS=256`.
Cause: `widest_step` in `batch/script_steps.py` takes the last assignment in the text and reads here-documents, and `programs_for` raises the cores by it with no bound.
Repeats: every time
Control: the same script without the trigger
Avoid: Leave `--exclusive` out.
Made by: 85ab8ba4
Found by: a model testing recent fixes
