# A script that never traces notes the success text in a file and prints it, and the job fails

**Open.** `tests/known_issues/cases/status-line-makes-message-a-trace/` shows it.

Kind: crash
Rank: 2
Area: Ends
Promise: `docs/jobs.md`, "A script's own `echo` counts"
Trigger: `echo "$CASE NORMAL END" >>status`, and then `echo "+++ $CASE NORMAL END +++"`. So does `PS4='[$(date +%T)] '` with a dated copy of the noted line, or `PS4='$(date +%T) '` with `*** *** NORMAL END *** ***` in a here-document.
Expected: It completes, as at the release.
Got: It fails, since the text "is only in a shell's trace".
Cause: `_written` in `pilot/lead/traces.py` takes any message to a file for code, also where nothing turns tracing on. One that begins with a variable then matches any word after `+ `.
Repeats: 2 of 2
Control: Passes without the line to the file.
Avoid: Begin the printed line with a word, or use `--success-file`.
Made by: 94466a16
Found by: a model that tried to break the fixes
