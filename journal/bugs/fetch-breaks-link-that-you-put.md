# The user puts a namelist that is a link to an outside file, and `fetch` replaces the link with a copy

**Open.** `tests/known_issues/cases/fetch-breaks-link-that-you-put/` shows it.

Kind: broken promise
Rank: 2
Area: Clients
Promise: `docs/steering.md`, "A link and its target, or hard links, stay one file"
Trigger: `nml` leads to `../config/nml`. The user edits it and puts it, the job only reads it, and the user fetches the job in place.
Expected: The link stays, since its target has the same bytes as in the job.
Got: `nml` becomes a plain file, with a note that its target has changed. Later edits of the target miss later runs.
Cause: The put now replaces the target in the job. `_may_write` and `_replace_links` in `client/fetching/view.py` take that for a change by the job that clashes with one by the user.
Repeats: 2 of 2
Control: Passes if the edit comes before the submission.
Avoid: Fetch to another folder, or make the link again.
Made by: 47e0bc13
Found by: a model testing the recent fixes
