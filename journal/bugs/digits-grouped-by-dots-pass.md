# A table with digits grouped by dots is accepted, so a member with 2.000.000 steps runs 2

**Open.** `tests/known_issues/cases/digits-grouped-by-dots-pass/` shows it.

Kind: wrong answer
Rank: 2
Area: Clients
Promise: docs/jobs.md, "A spreadsheet's error, a decimal comma, grouped digits, and a row of units or totals are refused, with the line."
Trigger: A table with semicolons, from a German spreadsheet, has `1.500` and `2.000.000`.
Expected: A refusal with the line, at least for `2.000.000`.
Got: All members complete. The program read 1.5 and 2.
Cause: client/table.py, `_MISREAD`, knows groups by commas, spaces and apostrophes, and dots only before a decimal comma. Seen.
Repeats: 3 of 3
Control: With spaces between the groups it is refused.
Known: no
Fix: Refuse two or more groups of three digits after dots, in a column of numbers.
Found by: the tester of the command line and the Python API
