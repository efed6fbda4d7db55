# `apply` takes out a site whose delivered files a branch still needs, if the branch's parent has been removed

**Open.** `tests/known_issues/test_delivered_files.py` shows it.

Kind: failure
Rank: 3
Area: Operations
Promise: `docs/adding-sites.md`, taking a site out saves its jobs (AS6)
Trigger: A job delivers to a site, is branched, ends and is removed. The site is taken out while the branch runs.
Expected: `apply` refuses, and names the branch.
Got: The coordinator names no job that needs the site. By reading, the branch then cannot read its parent's delivered files, and it is so for a follower too. The files stay at the site.
Cause: `StoreCheck._delivering_to` in `coordinator/state/store_check.py` finds readers through [the records of those that delivered](apply-removes-site-with-delivered-files.md).
Repeats: every time
Control: Before the removal the branch is named.
Avoid: Remove a job that delivers only after its branches and followers have ended.
Made by: no fix
Found by: a model that tried what the journal called left over

It was shown in the simulation only. No fix was tried: the branch would have to record its parent's sites.
