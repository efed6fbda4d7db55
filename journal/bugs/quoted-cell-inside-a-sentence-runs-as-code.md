# A member's command has `"title = {label:quoted};"`, and the cell gets stray quotes, loses its `$5` and runs as code

**Open.** `tests/known_issues/cases/quoted-cell-inside-a-sentence-runs-as-code/` shows it.

Kind: wrong answer
Rank: 3
Area: Clients
Promise: docs/unchanged.md, "What it cannot run rightly it refuses, with the cause and a remedy." docs/jobs.md asks for `{label:quoted}` "without quotes around it", and Towline refuses quotes that are directly around it.
Trigger: The placeholder stands inside a longer string in double quotes.
Expected: The cell's own text, or the refusal that `"{label:quoted}"` gets.
Got: `run` exits 0. `warm run` becomes `'warm run'`, and the cell with a command in backticks becomes `'costs  RAN'`.
Cause: src/towline/client/placeholders.py:70 looks only at the two characters beside the placeholder. Only read.
Repeats: 3 of 3
Control: With the placeholder outside the quotes, both titles are right.
Known: journal/bugs/quoted-cell-between-quotes.md admits it.
Fix: `:quoted` already says that the text is shell code, so follow the quotes from the start of its line or command. A here-document in a template has the same gap.
Found by: the tester of the journal's leads
