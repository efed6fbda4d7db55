# A serial job that runs through the upgrade from deaa6be6 is `completed` although its last leg has blown up, which that release and this one would each have failed

**Open.** `tests/known_issues/cases/upgrade-passes-running-jobs-failed-leg/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: wrong answer
Rank: 2
Promise: docs/operations.md: "a job keeps the behaviour, or protocol level, of the release that first launched it". CHANGELOG.md, on the success check: "Jobs submitted earlier keep the old rule". That rule was: "The first program that has given the text must also give it in its last leg, with or without a launcher."
Trigger: Under deaa6be6 a script with `--success-text "run complete"` runs `./model 1990` and then `./model 1991`, with no MPI. The job is held, the deployment is upgraded, and the job is released. The second leg exits 0 without the text.
Expected: The job fails, since its last leg has not given the text.
Got: It is `completed` on the first leg's words, and the jobs that follow it with `afterok` would start.
Cause: deaa6be6's check of serial legs (`Since.SERIAL_LEGS`, level 6) has been deleted. What replaces it, pilot/lead/success/check.py:81, counts programs that announce themselves, and native/image/model.c:36 announces none below level 7. So a job of level 6 has neither check. Seen.
Repeats: 2 of 2
Control: The daemons are restarted without an upgrade, and the job fails with "its last leg, `./model 1991`, did not give 'run complete'".
Fix: Let processes of level 6 announce their programs, as they did under deaa6be6, and keep enough of the old rule for that level: if one rank or script has run the same program twice, the last run must give the text. Where a checkpoint's own record of legs can no longer be read, fail the job with the doubt, since "a guess may fail a job, and never passes one". `KNOWN_NODE_SIZES`, another guard of level 6, has been deleted in the same way.
Found by: a model testing the operator's tools
