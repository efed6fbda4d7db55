# You save a failed job's output with `towline cat 1 result >result`, rerun the job, and `wait` exits 1 for a missed input though the rerun is right

**Open.** `tests/known_issues/cases/saved-output-of-first-try-fails-reruns-wait/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: wrong message
Rank: low. A regression.
Promise: `wait` gives 0 for a job that has completed and missed nothing. The job only writes that file.
Trigger: The job puts its output in place with `cp`, which tests the target first. After the first submission, the user makes a file of that name with other content.
Cause: e264c1c6. `_made_before` in client/stale/late_inputs.py no longer skips a path that the job has made itself, and a rerun counts from the first submission. So the test by `cp` of its own target passes for a search for an input. The advice, to `put` the file, misleads.
Avoid: Use `towline fetch`, or another name.
27477069 does right: `wait` exits 0.
Found by: a model testing recent fixes
