# A job lists a file that has been removed, uses the name without opening it, and completes

**Fixed** by [failing a listing that nothing explains](../what-a-listing-was-for.md#every-name-counts-unless-the-listing-is-explained). `test_a_name_changes_before_its_use` in `tests/end_to_end/test_stale_names.py` covers it.

Kind: wrong answer
Rank: 3
Area: Chains
Promise: `docs/workflows.md`, "A job fails if one shared directory would have shown it something else". That page admits this gap.
Trigger: The user or an unordered job removes `obs/b`. A job then runs `ls obs/* >list`, and never opens that file. So it is with a count by other means than `wc`, and with a test of a name that no script spells out, in a folder that the job also lists.
Expected: The list lacks `obs/b`, or the job reads `FAILED`.
Got: The list has `obs/b`, and the job completes.
Cause: `JobUses.found` in `client/job_uses.py` leaves such names out, since a job that picks among them makes the same calls. Counting them [failed sound jobs](tidied-old-restart-fails-next-leg.md).
Repeats: 1 of 1
Control: If the job reads the files too, it fails and names the file.
Avoid: Let a job depend on those that remove files from the folders that it lists.
Made by: no fix
Found by: a model that fixed the verdict on removed names
