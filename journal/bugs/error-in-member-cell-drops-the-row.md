# Rows whose `member` cell is a spreadsheet's error, such as `#REF!`, are silently left out of the array

**Open.** `tests/known_issues/cases/error-in-member-cell-drops-the-row/` shows it.

Kind: wrong answer
Rank: 2
Area: Clients
Promise: docs/jobs.md, "A spreadsheet's error, a decimal comma, grouped digits, and a row of units or totals are refused, with the line."
Trigger: The members are numbered by a formula, and a deleted row has turned those below it into `#REF!`.
Expected: A refusal that names the line.
Got: Exit 0, and two jobs for a table of four rows.
Cause: client/table.py, `_members`, skips each row that starts with `#` as a comment before `_values` looks for errors. Seen.
Repeats: 3 of 3
Control: With numbers in those cells there are four jobs.
Known: no
Fix: Test the first cell for a spreadsheet's error before taking the row for a comment. That covers `#N/A`, `#VALUE!` and `###`. `_has_hash` makes the same test.
Found by: the tester of the command line and the Python API
