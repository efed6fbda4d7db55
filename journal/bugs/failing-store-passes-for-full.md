# A store whose disk gives errors can pass for a full one, and a job's older checkpoint is then deleted

**Open.** `tests/known_issues/cases/failing-store-passes-for-full/` shows it, in the simulation only.

Kind: broken promise. The newest checkpoint is kept.
Rank: 3
Area: stores
Promise: "A disk fails its reads: the data is out of reach, and nothing is deleted."
Trigger: Copies rot at one of two sites, and while they are being repaired the other's store gives `EIO`, also for its index.
Expected: The repair waits.
Got: "the store at b is too full for its copy, which needs 0 MB", with 1 TB free. The older checkpoint was given up.
Cause: By reading: a store that cannot write reports `free_bytes = 0` (`store/server/requests.py`), so a repair is allowed nothing and gets `too_large`. The site then stays in the copy's `too_large_for`, and `awaits_room_at` does not ask whether room is still short.
Repeats: Seed 10263 with four events. Twelve scenes written for it did not meet it.
Control: The same seed without its read errors passes, but takes another course.
Avoid: Mend a store that `towline sites` shows with read errors before you act on advice about its room.
Made by: Not tried at the release.
Found by: the simulation
