# `towline apply` takes out the site to which a completed job has delivered, and a job that took those files reads `running` for ever

**Fixed.** `test_it_is_also_needed_until_the_jobs_that_follow_those_have_ended` shows it.

Kind: hang
Rank: 3
Area: Operators
Promise: `docs/promises.md`: whatever reads a delivered file "gets the right bytes, or fails and names it". `docs/adding-sites.md`: "Nothing stops until the whole change is known to be safe" (AS4, AS6).
Trigger: A job delivers `h.nc` to c, and completes. An analysis at a takes it with `--input-from`, and has not read it yet. The operator takes c out of the file.
Expected: `apply` refuses, as it does while the delivering job itself has not ended. Or the analysis fails, and names the file.
Got: `apply` exits 0. The analysis blocks in its read, holds its slot and takes checkpoints. `status`, `why` and `history` say that it is running, and give no reason.
Cause: `StoreCheck._delivering_to` (`coordinator/state/store_check.py`) follows a job's own deliveries and its branch's parent, but not the jobs from which it has taken files. A node's read at a site that has left the file waits without a limit. By reading, `Rollout._check` also skips that test for a site that stays and only loses its stores.
Repeats: 2 of 2
Control: It completes if b is taken out instead.
Made by: no fix. The one for `apply-removes-site-with-delivered-files` misses it.
Found by: a model testing the operator's side

**Fix.** `apply` also refuses while a job has not ended that follows one which delivered there, however many jobs lie between.

At first every job with `--needs` counted, so `apply` refused for one that takes no files, which 1d6c495b rightly allowed. Now only `--input-from`, a script's dependency and a branch count: `test_it_is_not_needed_by_a_follower_that_gets_no_files`. A job that takes only files which were not delivered still counts, since the records do not say which names a pattern matched.

Failing the read was rejected. A site that a node does not know may have been added by hand a moment ago, or taken out by mistake, and the job goes on once it is back. So a follower of a job that has been removed still waits for such a site.
