# The user puts a file to a leg as the manual shows, and `wait` exits 1 because the next leg does not find it

**Open.** `tests/known_issues/cases/put-file-fails-next-leg/` shows it.

Kind: failure
Rank: 2
Area: Chains
Promise: ST1, ST7; `docs/steering.md`, "touch STOP && towline put 7 STOP"
Trigger: `touch DUMP; towline put 1 DUMP` in the input directory. Leg 1 acts on the file and removes it. Leg 2 tests for it too.
Expected: Status 0. In one shared directory the file would have gone as well.
Got: "job 2 looked for DUMP and did not find it ... send it with `towline put`", and status 1.
Cause: `WAS_PUT` is only in the looks of the job that got the file. `_missed_by` in `client/late_inputs.py` counts the user's files from the chain's first submission, and a file that was put and removed leaves no history.
Repeats: 3 of 3
Control: Passes if the file is made outside the input directory.
Avoid: Remove your own copy after the `put`.
Made by: 3a4d901b
Found by: a model that tried to break the fixes
