# A restart set was dropped because a store server was restarting

A lead from a model that read the fixes of checkpoints, and reproduced with real proxies and stores. The cut failed with "the store has lost a part of an earlier
cut", and the job had no newer checkpoint until its next marker.

**Cause.** The check of reused chunks took a server that did not answer for one that lacks them. An image can be taken again at once, but a restart set cannot.

**Fix.** For a restart set the check is repeated for half a lease while any server is out of reach (`pilot/node/cut.py`). A longer wait would hold up the next
set, which writes everything again, when the server is gone for good.

**Test.** `tests/pilot/test_moves.py`, `test_a_restart_set_waits_for_a_server_that_is_only_restarting`.
