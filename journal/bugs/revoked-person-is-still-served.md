# A person who was revoked while the daemons were down was served after they came back

It was a known bug, which a model reproduced. `revoke` exited 1, and a minute after the restart her `submit` was accepted.

**Cause.** Only commands from the admin's home carried the list, and nothing tried again unless a coordinator had it.

**Fix.** If no coordinator was reached, `revoke` leaves a process that keeps trying them, and that ends when one has the list or the home is
gone. It signs nothing, so it cannot race with a later `revoke`. Making the command itself wait would hold a terminal through an outage.
After a reboot of that host the command must still be repeated, which is why it exits 1.

**Test.** The end of `test_the_command_reaches_every_daemon_and_pilot_and_one_that_was_away` in `tests/net/test_revocation.py`.
