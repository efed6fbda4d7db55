# A rank runs under `timeout -s KILL`, and at that limit the job is run three times and its node is named

**Open.** `tests/known_issues/cases/ranks-own-sigkill-runs-job-three-times/` shows it.

Kind: broken promise
Rank: 3
Area: Ends
Promise: docs/promises.md, "The program exits non-zero, crashes or runs out of memory | It uses a retry, which resumes from the newest checkpoint. With none left it fails."
Trigger: `towline run -n 1 -- timeout -s KILL 2 PROGRAM`, with no retries.
Expected: The job runs once, and fails by its own doing.
Got: It starts three times, repeats its writes below `TOWLINE_WRITABLE`, and fails with "it went wrong 3 times in a row, last on node ...; its work since the start is not kept".
Cause: src/towline/pilot/node/step_notes.py:10 looks for the note of a kill only in a launched step. Only read.
Repeats: 3 of 3
Control: With `timeout -s TERM` it runs once.
Known: journal/bugs/steps-own-sigkill-passes-for-a-fault.md says that a plain job "is left as it was".
Fix: Leave and read the same note for a plain job's ranks, and for `--before` and `--after`.
Found by: the tester of the journal's leads
