# A plain `afterok` chain of the stand-ins reads `FAILED` for a stale file, if two of its jobs end between two polls

**Open.** `tests/known_issues/cases/polled-chain-fails-on-its-own-file/` shows it.

Kind: failure
Rank: 2
Area: Chains
Promise: W1, W5
Trigger: Jobs hand on a file with `afterok`, or as an array with `%1`. A poll brings the first one's version back, and the next two end before another poll. If they replace the file instead of appending, that version must come back between the second's write and the third's read.
Expected: All complete, since nobody else changed anything.
Got: The third reads the right content, but is `FAILED`: "it read table as it was at its submission". All later jobs with `afterok` fail with it.
Cause: `_UsersFiles.has` in `client/late_inputs.py` takes the file for the user's. `FetchedPaths` reads only live records, and a poll retires its record to `written_by_runs`. `_users_change` then compares the first job's version with the second's.
Repeats: 3 of 3
Control: Passes without the first poll.
Avoid: Poll only once the chain has ended, or go by `towline status`.
Made by: 3a4d901b
Found by: a model that tried to break the fixes
