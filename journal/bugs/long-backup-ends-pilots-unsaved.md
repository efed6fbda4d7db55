# A backup whose copying takes over 15 minutes ends every batch pilot unsaved, where the manual says that ranks only pause

**Open.** `tests/known_issues/cases/long-backup-ends-pilots-unsaved/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: loss of work that had not counted
Rank: 3
Promise: O13, docs/operations.md, Backup: "Other ranks pause."
Trigger: The manual's steps, with a `cp -a` of the stores that lasts longer than `orphan_s`. That is 900 s by default, which terabytes exceed. The case sets 25 s.
Expected: The steps say to hold the jobs or raise `orphan_s` first, or `down --stay` has them saved.
Got: "pilot t1-1 at a was lost (it vanished from the queue)". The job goes back to its last checkpoint, in a new pilot that must get through the queue. `down` does say that pilots end after `orphan_s`, but not that work is lost, and only once the daemons have stopped.
Cause: deploy/leftovers.py `_vacate` saves only `local` pilots, also with `--stay`. A pilot ends itself after `orphan_s`, and with the stores down it cannot save its jobs.
Control: The copying takes 10 s, and the work is kept.
Found by: a model testing the operator's tools
