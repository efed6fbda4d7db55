# A job that is much faster after a restart ends before its repeated signal

It remains of [replayed-signal-waits-out-a-pause](replayed-signal-waits-out-a-pause.md), where a model reviewing that fix saw it. A script waited 8 s for
a file, got SIGUSR1, and lost its pilot. After the restart the file was there, so it completed with no signal. `history` says so.

**Cause.** A signal is repeated as far into the ranks' run time as it first came, since a sooner one may find no handler and kill the program. Nothing
outside a program can tell which point of the new run matches that of the old.

**Tried.** The coordinator discarded such an exit, and ran the job again with a quarter of the time. On real daemons the script then ran eight times after its
restart and still got no signal, since it ended within the margin that a repeat is given. With no margin the signal races the `trap`, and a job that had
completed fails. Each further run also repeats whatever the job does outside its directory. So the change was taken out.

**Fixed in part.** The scheduler now has the job cut and copied after each signal, so a restart seldom goes back to before one. That costs a cut for each
signal, at most once in ten times as long as a cut takes, and at the urgency of a periodic one. Asking as `towline checkpoint` does was not chosen:
a script that signals an ensemble every minute would take all the storage, and a `checkpoint` that waited might never return.

**Open** if the pilot is lost before that cut is stored, or the site before it is copied. Closing that would mean holding each signal back until a checkpoint
counts, which is minutes for a large job and for ever while the stores are full. The result is then that of a run whose signal came too late.

**Tests.** `test_a_checkpoint_follows_a_signal_...` in `tests/coordinator/test_signals.py`, and one in `tests/scheduler/test_transfers.py`. What is open:
`tests/known_issues/test_outages.py`.
