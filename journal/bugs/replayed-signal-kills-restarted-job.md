# A repeated SIGUSR1 came before the program had its handler, and killed the job

Found by a model testing the core from outside. The job restarted from a checkpoint of its set-up, and died of the signal that it had handled before.

**Cause.** The record kept only the list of signals, and the lead sent at once all that the checkpoint lacked.

**Fix.** The lead keeps a clock of the `ranks` phase, which goes on from each snapshot. It reports the time of each first delivery, and after a
restart waits for that time, plus 0.25 s and 5% of the repeated stretch. That also lets a restart from the start repeat its signals. It is time and
not progress, so a much slower node can still get a signal early, and one that was sent between two incarnations has no time and comes at once.

**Test.** `tests/coordinator/test_signals.py`. The promise checker's rule for owed signals had required the repeat within 6 s of the restore; it now
allows for the repeated stretch.
