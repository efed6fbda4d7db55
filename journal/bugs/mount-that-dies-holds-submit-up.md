# A mount's server dies just after it has answered `submit`, which then waits for it in silence

**Open.** `tests/known_issues/test_disks.py` shows it.

Kind: hang
Rank: 3
Area: Clients
Promise: S10, each listing of a submission takes 2 s at most
Trigger: A mount beside a folder above the inputs answers the survey's question, and not its next look.
Expected: The mount is left out.
Got: The survey waits.
Cause: Only [the question](dead-mount-hangs-submit.md) is asked in a thread that can be left behind (`programs/mounts.py`).
Repeats: every time
Control: A mount that is dead beforehand is left out.
Avoid: Interrupt `submit`, and repeat it.
Made by: no fix
Found by: a model that tried what the journal called left over

It was shown at unit level only, with a dead FUSE mount whose answer is imitated. No further fix was tried.
