# A job begins with `make`, the user edits a source while it waits, and it reads COMPLETED with the old build

**Open.** `tests/known_issues/cases/make-misses-your-edit/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: wrong answer
Rank: 2
Promise: W10, `docs/workflows.md`: "A job fails if one shared directory would have shown it something else". The listed rules name reads and finds, and do not say that times and sizes pass.
Trigger: A job of the stand-ins runs `make` on a directory that was up to date at the submission. A prerequisite is changed before it starts. `[ a -nt b ]`, `stat -c %s` and `wc -c <file` after another job's write pass in the same way.
Expected: FAILED, with the path.
Got: COMPLETED, with the old settings.
Cause: A look at a file's time or size counts only as finding it, and `make` is among `_TIDYING` in `pilot/files/replica/uses.py`, so not even as that. `_is_still_there` in `client/stale/late_inputs.py` then asks only for the kind.
Control: `make -B` reads the file, and the job reads FAILED.
Fix: Count `make`'s look at an input as a read, or state the limit.
Found by: a model testing the clients
