# A job that is much faster after a restart ends before its repeated signal

It remains of [replayed-signal-waits-out-a-pause](replayed-signal-waits-out-a-pause.md), where a model reviewing that fix saw it. A script waited 8 s for
a file, got SIGUSR1, and lost its pilot. After the restart the file was there, so it completed with no signal. `history` says so.

**Cause.** A signal is repeated as far into the ranks' run time as it first came, since a sooner one may find no handler and kill the program. Nothing
outside a program can tell which point of the new run matches that of the old.

**Tried.** The coordinator discarded such an exit, and ran the job again with a quarter of the time. On real daemons the script then ran eight times after its
restart and still got no signal, since it ended within the margin that a repeat is given. With no margin the signal races the `trap`, and a job that had
completed fails. Each further run also repeats whatever the job does outside its directory. So the change was taken out.

**Fixed in part,** in `eda2cb8`. The scheduler had the job cut and copied after each signal, so a restart seldom went back to before one. It still could if the
pilot was lost before that cut was stored.

**Fix.** A signal is held back until a checkpoint of the parked ranks counts, and a restore of that checkpoint gets it before its first instruction. The clock is
deleted. See [user-events](../user-events.md). The old test filled both stores and expected the signal all the same. It now waits for room, on purpose.

**Tests.** `tests/end_to_end/test_events_at_random.py`, and `tests/coordinator/test_signals.py`.
