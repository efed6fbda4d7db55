# The user fetches a job and removes it to make room, and the next submission is refused because the quota is used up, though no job is left.

**Open.** `tests/known_issues/cases/fetched-and-removed-job-keeps-its-room/` shows it.

Kind: broken promise
Rank: 3
Area: Stores
Promise: docs/promises.md: "A checkpoint that a user is fetching is kept too. All else is deleted, and `towline remove` deletes the rest."
Trigger: A completed job's output takes over half of the quota. The user fetches it, removes the job, and submits the next with an input of that size.
Expected: The room is free, and the submission is accepted.
Got: 15 seconds later each site still stores 120 MB, and `submit` exits 1 with "its quota of 200,000,000 bytes is used up". Nothing says that waiting would help.
Cause: client/download.py:59 releases its pin only for a job that has not ended, and `remove` leaves pins alone. So the output stays for 120 s after any read of it. Seen, but for the length of that time.
Repeats: 2 of 2
Control: The job is removed without a fetch, and the submission is accepted.
Known: no
Fix: Release the pin of an ended job too.
Found by: the tester of backups, the upgrade and the stores' upkeep
