# A repeated signal waited out a pause that the restarted job never had

Found by a model testing at scale, in the fix of [replayed-signal-kills-restarted-job](replayed-signal-kills-restarted-job.md). After an outage of
40 s and a lost pilot, the job ended before the signal was due.

**Cause.** The lead timed signals by the wall time since the ranks began.

**Fix.** `RunClock` stands still while the ranks are parked, or the lead sees a stall. Ranks that neither talk nor write do run on without a lease,
so their repeat can now come early by the length of the outage. That is the lesser evil: it harms only a program that was still setting its handler
up during the outage, whereas a late one was lost to any program. Time is still no measure of progress, so a job that is much faster after its
restart can [end first](fast-restart-ends-before-its-signal.md).

**Test.** `test_a_repeated_signal_does_not_wait_out_an_earlier_pause` in `tests/coordinator/test_signals.py`.
