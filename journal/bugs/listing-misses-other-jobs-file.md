# A job lists a folder in a way that its scripts do not explain, misses a file that an unordered job has made there, and completes

**Fixed** by [failing a listing that nothing explains](../what-a-listing-was-for.md#every-name-counts-unless-the-listing-is-explained). `test_a_name_changes_before_its_use` in `tests/end_to_end/test_stale_names.py` covers it.

Kind: wrong answer
Rank: 3
Area: Chains
Promise: `docs/workflows.md`, "A job fails if one shared directory would have shown it something else". That page admits this gap.
Trigger: A job writes `obs/b` and ends. One that does not follow it then runs `find obs -type f >list; xargs cat <list`. So it is with a compiled program's listing, with a pattern whose variable the scripts do not set, with a loop that has a condition, and if the job has itself written a match of its pattern or to the folder that it gathers.
Expected: It reads `b` too, or reads `FAILED`.
Got: It reads only `a`, and completes.
Cause: `listing_of` in `client/listings.py` counts other jobs' names only by a pattern, or by a command that takes all of a folder's names, since members that search a shared folder for their own files make the same calls. Counting alike names was tried, and [failed sound jobs](../what-a-listing-was-for.md).
Repeats: 1 of 1
Control: With `find obs -type f | xargs cat`, the job fails and names the file.
Avoid: Let a job depend on those whose files it gathers.
Made by: no fix
Found by: a model that fixed the verdict on listings

**What has been mended.** The case at first had `find obs -type f | sort | xargs cat`. That job now fails and names the file. So does one that hands all of a folder's names to `-exec`, to a command's arguments, or to a shell's or Python's loop without a condition. `ScriptPatterns` finds those in the scripts, and the job must have used all that was there and written nothing there. `tests/client/test_listings.py` and `tests/end_to_end/test_stale_names.py` show it.

**Why the rest stays.** The recorded facts alone were weighed: the job listed the folder, read all that was in it, and wrote nothing there. But a member's follower that picks `out/1.nc` from `os.listdir("out")` does just that, if its member was the first to end. It makes the same calls on the same files as a job that gathers, and differs only in what it would have done with a second name. Failing it would turn away sound ensembles. Only running the job again with that name there could tell them apart.
