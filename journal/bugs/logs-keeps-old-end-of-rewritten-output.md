# A batch script rewrites its output file, and `run` shows the old result followed by half a line

**Open.** `tests/known_issues/cases/logs-keeps-old-end-of-rewritten-output/` shows it.

Kind: wrong message
Rank: 3
Area: Queue
Promise: docs/commands.md, `logs` "Prints the program's committed output".
Trigger: The script edits a line near the end of its output file, and copies the text back. The first 4 KiB are unchanged, and the file has grown.
Expected: The shown output ends with "result: 42, which has been checked", as the file does.
Got: It ends with "result: provisional" and "s been checked". The file itself is right.
Cause: native/launcher/script.c:15. The copier looks every 25 ms, and compares only the size and the first 4,096 bytes. Only read.
Repeats: 3 of 3
Control: With a file of under 4 KiB the new text is shown.
Known: It is what the fix in journal/bugs/logs-misses-a-rewritten-output-file.md leaves.
Fix: Have the file library, which sees each truncation, tell the copier to begin again.
Found by: the tester of the journal's leads
