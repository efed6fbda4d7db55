# In Python, `wait`, `jobs`, `hold` and `rerun` say "you have no job gyre:1-2", while `cancel` takes that range

**Open.** `tests/known_issues/cases/python-calls-refuse-ranges/` shows it.

Kind: wrong message
Rank: 3
Area: Clients
Promise: docs/commands.md, "`ID...` also takes ranges, such as `7-306` or `gyre:1-300`", and "The commands for running jobs and for looking are methods of the same names".
Trigger: `client.wait("gyre:1-2")`.
Expected: The two members.
Got: A `Refusal` that says that the jobs do not exist. Only `cancel` and `remove` read ranges.
Cause: client/client.py passes the words on unread, except where it calls `self.ids`, which the docs do not name. Seen.
Repeats: 3 of 3
Control: With a list of the members' names, all five calls work.
Known: no
Fix: Read the words with `read_words` in every method that takes several ids.
Found by: the tester of the command line and the Python API
