# A store server was added after the backup. The restore then silently brings back the newest records over the old data: removed jobs stay gone, and running jobs go back to their start

**Open.** `tests/known_issues/cases/server-newer-than-backup-undoes-restore/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: loss
Rank: 3
Promise: O13 and O21. docs/operations.md, Restoring, step 6: if any job has been submitted or removed since the backup, "every command says that the records are out of date".
Trigger: A lone coordinator. The admin replaces each `path` that has a copy, and leaves that of the later server, which has none. Step 2 can be read as removing it too, but no page speaks of such a server. With three coordinators the same restore works.
Expected: A halt that names that server, or a step that says to empty it.
Got: No halt. The job that the restore was for is not there. In a longer run, a later job read "every copy of its output has since been destroyed", and a running job started again from its beginning, although the backup held its checkpoint. The newest folders are gone by then, by step 2. Restoring again, with that server emptied, is the remedy.
Cause: The second server of a site is a mirror (coordinator/control/mirrored.py), so the coordinator catches up from it, and the agents find nothing amiss.
Control: That server's folder is removed too. The coordinator halts, and after `accept-loss` the job is fetched.
Found by: a model testing the operator's tools
