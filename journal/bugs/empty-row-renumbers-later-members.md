# A row of empty cells in the middle of a table is dropped, and each later member silently gets the next row's values

**Open.** `tests/known_issues/cases/empty-row-renumbers-later-members/` shows it.

Kind: wrong answer
Rank: 3
Area: Clients
Promise: docs/jobs.md, "Without a `member` column, rows count from 1", and "An empty cell ... is refused if the job uses that column."
Trigger: The user clears one row in a spreadsheet, which saves it as a line of commas.
Expected: A refusal with the line, or the third row stays member 3.
Got: There are two members, and member 2 has the third row's values. With `members/{member}` as the input, values and directories no longer match.
Cause: client/table.py, `_rows`, drops each row with no value, wherever it is. Seen.
Repeats: 3 of 3
Control: With only one of its cells empty, it is refused.
Known: no
Fix: Without a `member` column, refuse a row of delimiters that other rows follow. A blank line in a table of one column was seen to do the same.
Found by: the tester of the command line and the Python API
