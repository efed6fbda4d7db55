# Two tests that failed by chance at 27a1fcd8

**Both are open.** The whole suite passed at `ed743a95`. At `27a1fcd8`, which changes only two Markdown files, two tests failed at a load of 41. Both then passed by themselves, which shows nothing about their causes. Neither test was changed.

## `test_every_member_outlives_a_small_storm`

Stock `mpiexec` failed in the reference run, before any job was submitted: `cannot find proxy with ID 51774722`.

That number is the bytes `02 05 16 03`, and `16 03` begins a TLS handshake. So the likely cause is that some daemon dialled a port which its peer had given up, and which `mpiexec` had since been given.
Daemons of interrupted test runs were still alive on that machine, and may have been the callers.

No fix has been tried. `stock_run` in `tests/support/scenario.py` could run in a network namespace of its own, or with an `MPIEXEC_PORT_RANGE` that no daemon uses.

## `test_a_leader_that_thaws_commits_nothing_in_its_old_term[False]`

The replica that the test had stopped with SIGSTOP no longer existed when it was to be resumed. Its log shows no error, and the other two went on as a pair.

The cause is not known. The shell that had started the suite in the background ended at about that time, and the kernel sends SIGHUP to a process group that is orphaned while a member is stopped.
Against that guess, pytest itself lived on. The test should report the replica's exit status, which would name the signal.
