# A failed chain is rerun together with a job that needs its second leg, and that job's rerun fails at once

**Open.** `tests/known_issues/cases/rerun-of-chain-strands-its-follower/` shows it.

Kind: broken promise
Rank: 2
Area: Chains
Promise: `docs/cycles.md`, "If the job never got them, name the failed jobs that it needs in the same command"
Trigger: Leg 1 submits leg 2, and job 3 has `--input-from 2:result`. Leg 1 fails, and so do the others. The user runs `rerun --failed 1-3`.
Expected: The rerun of job 3 takes the new second leg's file, or the command is refused with a remedy.
Got: It is accepted, and the rerun of job 3 fails with "it needs job 2, which failed". At the release it completed.
Cause: `_rerun` in `coordinator/state/user_requests.py` leaves job 2 out through `without_descendants`, so the rerun of job 3 still names the old one.
Repeats: 3 of 3
Control: Passes if the user has submitted the second leg.
Avoid: Submit the follower anew, once the rerun has submitted the leg that it needs.
Made by: aadeb468
Found by: a model that tried to break the fixes
