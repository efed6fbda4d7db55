# A job lists a folder without a pattern, misses a file that an unordered job has made there, and completes

**Open.** `tests/known_issues/cases/listing-misses-other-jobs-file/` shows it.

Kind: wrong answer
Rank: 3
Area: Chains
Promise: `docs/workflows.md`, "A job fails if one shared directory would have shown it something else". That page admits this gap.
Trigger: A job writes `obs/b` and ends. One that does not follow it then runs `find obs -type f | xargs cat`. A pattern that also matches a file of the job's own does the same.
Expected: It reads `b` too, or reads `FAILED`.
Got: It reads only `a`, and completes.
Cause: `listing_of` in `client/listings.py` counts other jobs' names only by a pattern, since members that search a shared folder for their own files make the same calls. Counting alike names was tried, and [failed sound jobs](../what-a-listing-was-for.md).
Repeats: 1 of 1
Control: With `cat obs/*`, the job fails and names the file.
Avoid: Let a job depend on those whose files it gathers.
Made by: no fix
Found by: a model that fixed the verdict on listings
