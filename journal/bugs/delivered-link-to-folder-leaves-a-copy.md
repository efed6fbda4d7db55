# A job delivers a link to a folder into the directory of `run`, which leaves a needless copy as `NAME.yours`

**Open.** `tests/known_issues/test_scripts.py` shows it.

Kind: broken promise
Rank: 3
Area: Delivery
Promise: `docs/paths.md`, the directory ends as if only the output had been written (F40)
Trigger: `run --deliver out:SITE:$PWD`, and the job makes `out/latest`, a link to a folder.
Expected: `out/latest` is that link.
Got: It is, but `out/latest.yours` holds a copy of the folder, which a note calls the user's.
Cause: A link is delivered as its target, and only [a file gives way](delivered-link-gets-needless-copy.md) to the link.
Repeats: every time
Control: A link to a file leaves none.
Avoid: Remove the copy, or leave the link out of the pattern.
Made by: no fix
Found by: a model that tried what the journal called left over

No fix was tried.
