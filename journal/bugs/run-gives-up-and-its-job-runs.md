# The coordinators pause while a submission waits for its second copy, `run` or `submit` exits 1 with no warning, and the job runs all the same

**Open.** `tests/known_issues/cases/run-gives-up-and-its-job-runs/` shows it.

Kind: broken promise
Rank: 3
Area: Clients
Promise: `docs/commands.md`, "If a request may have taken effect but could not be confirmed, the message says so" (U44)
Trigger: The leader changes while a submission waits for its inputs' second copy. Over 30 s later, as it still waits, the three coordinators are frozen for 12 s.
Expected: The command waits on, or says that the job may start all the same.
Got: It exits 1 with only "no coordinator answers". The job is then made and runs unattended, so a user who repeats the command without `--key` gets two.
Cause: `Submission.send` in `client/upload.py` lets the `ConnectionError` of its last `Submit` through unchanged; only `withdraw` adds the advice. Also, `insist` in `find_leader` (`net/leader.py`) counts the time in which a leader held the request against `patience_s`, so a short silence ends the call.
Repeats: 2 of 2, and once under random faults. One pause of 45 s alone made no job (2 of 2).
Control: Passes without the pause.
Avoid: Submit with `--key`, or look in `towline status` before you repeat a submission.
Made by: not determined
Found by: a model checking a record of load under faults

It was found by the last check of the final code, and no fix has been tried.
