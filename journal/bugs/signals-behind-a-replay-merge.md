# Signals that had waited came in one burst, and the program took four for one

Found by a model testing at scale. They had queued behind a repeated signal. Those sent to a held job did the same.

**Cause.** Only a signal that had been delivered before had a time.

**Fix.** The record keeps when each was sent. The lead leaves that gap after the last signal of the same number, up to 30 s. Without a limit, two
signals a day apart to a held job would be a day apart in its run.

**Option.** New signals could overtake a repeated one. But a checkpoint only counts the signals that it holds. And the user has seen the program get
as far as the first signal, so a new one could find a program that has no handler yet.

**Test.** `test_signals_that_have_had_to_wait_keep_their_distance` in `tests/coordinator/test_signals.py`.
