# An older checkpoint is deleted to make room for a submission, its job takes that room with a new cut, and the submission is refused

**Open.** `tests/known_issues/cases/new-cut-takes-room-made-for-submission/` shows it.

Kind: broken promise
Rank: 3
Area: Stores
Promise: `docs/storage.md`: room is made for a submission, which waits meanwhile.
Trigger: A submission lacks 4 MB at both sites. A running job with `--checkpoint-every 1h` has an older checkpoint of 24 MB.
Expected: That checkpoint goes, and the submission is accepted.
Got: It goes, the job counts new checkpoints within seconds, and `submit` exits 1 with "its quota is used up".
Cause: The first try fills the stores, so the scheduler cuts their jobs again (`Writes.cut_again`). `Room._spare_bytes` owes freed room to refused cuts but not to uploads, and the client tries only once more. Whichever writes first wins.
Repeats: 3 of 3 with these sizes. It is a race, which the submission won in 4 of 4 runs with a quota of 160 MB and no forcing, so the case tries up to three times.
Control: With the job held, the submission is accepted, 3 of 3.
Avoid: Remove an ended job, or hold the running ones while you submit.
Made by: no fix. The fix of `submission-gets-no-room-made` does not cover it.
Found by: a model testing the stores
