# One of three sites fails just after a cut, another site then deletes nothing for as long as it is away, and jobs that have nothing to do with it cannot complete.

**Open.** `tests/known_issues/cases/one-absent-site-stops-all-collection/` shows it.

Kind: hang
Rank: 2
Area: Stores
Promise: docs/storage.md: "A site that is short of room frees garbage first"; docs/promises.md: "All else is deleted, and `towline remove` deletes the rest."
Trigger: A site loses power while it has a cut that no other site has read yet, of a job that may run only there. The case pauses the other stores for four seconds to meet that moment. In ordinary use most cuts are never copied, so the moment lasts from each cut to the next collection (only read).
Expected: The other two sites free the output of a removed job, and a new job completes there.
Got: `sites` says of one or both of them "nothing is deleted while a manifest cannot be read", and names neither the job nor a remedy. The new job stays `paused`, and its reason advises removing ended jobs, of which there are none. Every later checkpoint's garbage would stay too.
Cause: coordinator/state/retention.py:142 and 153 list the cut at every site. store/server/marking.py:67 takes a root with one holder for one that this site may have parts of, and line 52 then stops the whole sweep. Seen.
Repeats: 2 of 2. Two runs that cut the power at any moment, with `--checkpoint-every 3s`, which copies each cut at once, did not meet it.
Control: The site fails in the same way with no new cut, and the job completes.
Known: no
Fix: Let a site that is no source of a root, and surely lacks its manifest, keep only what the cut's hold names there, and go on sweeping. Name the job in the notice. By the code, an output at the absent site (retention.py:144) does the same, and so does any destroyed root while one server is down.
Found by: the tester of backups, the upgrade and the stores' upkeep
