# The user puts a namelist that is a link to an outside file, and `fetch` replaces the link with a copy

**Fixed.** `test_a_link_that_was_put_stays_a_link_when_the_job_is_fetched` shows it.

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
Made by: 47e0bc13
Found by: a model testing the recent fixes

A fetch no longer takes the target of a put link for the job's own change.
