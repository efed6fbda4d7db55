# A job of the stand-ins completes on a stale glob, on a test for a removed file, or on a link that now leads elsewhere

**Open.** `tests/known_issues/cases/listing-misses-your-change/` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: workflows.md, "A job fails if one shared directory would have shown it something else". That page admits this gap.
Trigger: While three jobs wait, the user adds `obs/b`, removes `GO_ON`, and points the link `forcing` at another year. The jobs then run `cat obs/*`, `test -e GO_ON` and `cat forcing`.
Expected: Each sees the change, or reads `FAILED`.
Got: None sees it, and all read `COMPLETED`.
Cause: `native/files/uses.c` logs only reads of regular files, and vain looks. Counting every listing would fail sound jobs, since Python lists its script's folder, where users add files all day. Tests that succeed, and links that are followed, could be logged. That was not tried.
Repeats: 2 of 2
Control: Jobs that open a new or removed file by its name fail, and name it.
Avoid: Finish a directory before you submit from it, or send later files with `towline put`.
Made by: no fix
Found by: a model trying what the journal admits

A fix passed this case, and was undone because it failed sound jobs: see [the attempt](../counting-listings-as-uses.md).
