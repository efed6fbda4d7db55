# On PBS, a preemption's notice killed the pilot

Found by a model testing the connectors. On a real OpenPBS the proxy died 0.15 s after `qsig`, and the job began again.

**Cause.** PBS runs a script below a login shell, signals every process in the job's sessions, and ends the job with its top process. The
shell had no trap. Behind that, `pbsdsh` dies of SIGUSR1, and passes SIGTERM on a second time.

**Fix.** `qsub -- SCRIPT` makes the trapping script the top process, and `pbsdsh` runs under `setsid`, where no notice reaches it. Ignoring
the signals would not do for SIGTERM, for which it sets a handler of its own. The fix was run only against stand-ins with these habits, not
against a real PBS.

**Test.** `test_a_pbs_notice_reaches_the_proxy_once_...` in `tests/site/test_odd_answers.py`. The fake queue now has those habits.
