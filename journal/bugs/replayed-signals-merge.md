# Four signals were repeated in one burst, and a script handled one

Found by a model testing the core from outside. The job completed with one `dump` where an undisturbed run had four.

**Cause.** That of [replayed-signal-kills-restarted-job.md](replayed-signal-kills-restarted-job.md).

**Fix.** The same: each is repeated at its own time.

**Test.** `tests/coordinator/test_signals.py`.
