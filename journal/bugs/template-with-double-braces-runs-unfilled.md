# A template that has only `{{visc}}`, as for Jinja, is accepted, and all members get the same unfilled file

**Open.** `tests/known_issues/cases/template-with-double-braces-runs-unfilled/` shows it.

Kind: broken promise
Rank: 3
Area: Clients
Promise: docs/jobs.md, "A template is text of up to 4 MiB, with something to fill in."
Trigger: The user writes a column in double braces, and the template has no other placeholder.
Expected: The refusal "has nothing to fill in".
Got: Every member reads `visc={visc}`, and completes.
Cause: client/templates.py:31 asks whether the result differs from the text, and removing the outer braces makes it differ. Read; the effect was seen.
Repeats: 2 of 2
Control: With single braces each member gets its value.
Known: no
Fix: Count the values that were filled in. `branch --template` makes no such check at all.
Found by: the tester of the command line and the Python API
