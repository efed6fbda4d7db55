# A negative number that is pasted into a table with an en dash is accepted, and the member runs with 0

**Open.** `tests/known_issues/cases/dash-for-minus-passes-as-a-number/` shows it.

Kind: wrong answer
Rank: 3
Area: Clients
Promise: docs/jobs.md, "in a command, a step or a template, a value may have only letters, digits and `_.,:/+-=@%`".
Trigger: A cell among numbers has U+2013 for its sign, as papers and word processors give it.
Expected: A refusal with the line, as for U+2212.
Got: All members complete, and the program read that value as 0.
Cause: client/table.py, `_MISREAD`, knows only U+2212, and client/placeholders.py, `_PLAIN`, takes any character above U+009F. Seen.
Repeats: 2 of 2
Control: With U+2212 it is refused.
Known: no
Fix: Take every dash for a sign there. By reading, a power of ten with a multiplication sign and superscripts passes too.
Found by: the tester of the command line and the Python API
