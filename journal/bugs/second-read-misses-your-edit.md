# A job of the stand-ins reads an input again after its user has edited it, and completes with the old version

**Open.** `tests/known_issues/cases/second-read-misses-your-edit/` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: workflows.md, "A job fails if one shared directory would have shown it something else". That page admits this gap.
Trigger: The job reads `namelist`, the user edits it, and the job reads it again, as for its second leg.
Expected: The new content, or `FAILED` with the file's name.
Got: The old content, and `COMPLETED`.
Cause: `native/files/uses.c` logs only the first read of an input on each node, and `pilot/files/replica/uses.py` keeps the earliest. A fix would log each later opening that leads to a read, and keep the last. It was not tried.
Repeats: 2 of 2
Control: Without the first read, the job fails and names the file.
Avoid: Send a file that you edit during a job with `towline put`.
Made by: no fix
Found by: a model trying what the journal admits

A fix passed this case, and was undone because it failed sound jobs: see [the attempt](../counting-listings-as-uses.md).
