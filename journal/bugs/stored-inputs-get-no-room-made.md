# A submission shares a large input with earlier jobs, and is refused although their older checkpoints would make its room

**Open.** `tests/known_issues/cases/stored-inputs-get-no-room-made/` shows it.

Kind: broken promise
Rank: 3
Area: Stores
Promise: `docs/storage.md`: room is made for a submission, which waits meanwhile.
Trigger: A submission lacks 72 MB at both sites, and also has 200 MB of forcing that they hold already. Four held jobs have older checkpoints of 24 MB each.
Expected: They go, and the submission is accepted.
Got: `submit` exits 1 with "its quota is used up", and a job has lost its older checkpoint for nothing.
Cause: `_Scales` in `client/sending.py` also weighs what the sites hold, so the client says that it lacks 272 MB. `UploadRoom.wanted_from_checkpoints` then asks for nothing, since older checkpoints could not make so much room.
Repeats: 3 of 3. With two jobs and 32 MB it showed in only 2 of 7, probably since each site that is full frees one older checkpoint anyway.
Control: Without the shared forcing, the same new file is accepted.
Avoid: Remove an ended job, or give the forcing as a dataset.
Made by: no fix. The fix of `submission-gets-no-room-made` does not cover it.
Found by: a model testing the stores
