# The disk of a site's agent hangs, and jobs are placed at that site again and again and never start, though it has a standby and another site is idle

**Fixed.** `test_a_hung_disk_fails_the_agents_saves_until_it_answers` in `tests/site/test_saved_state.py` shows it.

Kind: hang
Rank: 2
Area: Sites
Promise: `docs/operations.md`: an agent's `path` is learned again if lost, and Towline covers the loss of any one disk (O12); `docs/deployment.md`: other agents stand by (C26); a job ends (B2).
Trigger: The file system of the acting agent's `path` at b hangs, while its home answers. b has an idle pilot and a standby agent on a sound disk, and a is idle. A job is submitted.
Expected: The agent goes on as with a full disk, or the standby takes over, or the job runs at a. `sites` names the problem.
Got: "its launch was not acknowledged at b" 13 times in 150 s (19 times `patience_s`), each time placed at b again. No pilot is asked for at a. `sites` shows b as `up` with no problem.
Cause: `AgentState._save` (`site/state.py`) holds every launch until `ActingAgent._write` returns, which has no time limit. The agent still renews leases and answers its standby, and the scheduler holds unacknowledged launches against no site.
Repeats: 3 of 3
Control: Completes at once if the disk does not hang.
Made by: no fix, by reading
Found by: a model testing the operator's side

A save that takes over `lease_s` now counts as failed, and later ones fail at once until that write has returned, so that an old state never replaces a newer one. The agent then goes on as it does with a full disk, and `sites` names the problem. The first launch still waits for one lease.
