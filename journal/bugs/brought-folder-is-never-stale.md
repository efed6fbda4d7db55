# Observations in a project's folder change while a job of the stand-ins waits, and it reads COMPLETED with the old ones

**Open.** `tests/known_issues/cases/brought-folder-is-never-stale/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: wrong answer
Rank: 2
Promise: W10, `docs/workflows.md`: a job fails if "it read an input after you or an unordered job had changed or removed that", or "looked in vain for a file" that you had made. The exceptions that are listed do not include `--bring`, which that page's first example uses, and which `submit` asks for.
Trigger: The usual layout. The script reads `/project/obs` by its whole path, with `--bring`. While the job waits, one file there is corrected and another arrives.
Expected: FAILED, with the path.
Got: COMPLETED, with the provisional file and without the new one.
Cause: `JobUses.counts` in `client/stale/job_uses.py` takes only paths that `travel` with the directory, and `Uses._key_of` records no others. The looks at brought files are recorded for `--key` (`protocol/looks.py`), but the stand-ins never compare them.
Control: The script reads the same folder through a link in its directory, and the job reads FAILED.
Fix: Run the comparison of `client/repeats.py` at a job's end, or state the limit.
Found by: a model testing the clients
