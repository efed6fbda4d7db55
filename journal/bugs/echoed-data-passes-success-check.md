# Under `set -v`, the echo of data that a here-document writes to a file passes the success check

**Fixed by a rule.** In a batch script with steps only a step gives the text, and elsewhere any script that spells the text out under a trace fails the check. `tests/known_issues/test_scripts.py` has the test.

Kind: wrong answer
Rank: 3
Area: Ends
Promise: `docs/jobs.md`, no shell trace counts (J18)
Trigger: After `set -v` and its step, a script runs `cat >namelist <<EOF` with `last = "NORMAL END"` in the body. The model has not printed that text.
Expected: The job fails its check.
Got: It completes.
Cause: `pilot/lead/traces.py` counts a body that `cat` may print, except for [its lines that are plainly code](printed-here-document-passes-success-check.md).
Repeats: every time
Control: Without `set -v` the job fails.
Avoid: Write such files before the first step, or use `set -x`.
Made by: no fix
Found by: a model that tried what the journal called left over

The rule for code was not widened to data: the echo of such a line equals what a sound script prints if it shows that file.
