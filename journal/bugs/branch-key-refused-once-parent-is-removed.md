# A `branch --key` that is repeated after the spin-up has been removed fails with "you have no job"

**Open.** `tests/known_issues/cases/branch-key-refused-once-parent-is-removed/` shows it.

Kind: broken promise
Rank: 3
Area: Clients
Promise: docs/promises.md, "A submission that is sent again with the same key, by the same user, returns the same jobs until all of them are removed." docs/ensembles.md, "The parent goes on, and may be removed."
Trigger: A script branches with a key, removes the parent, and is run again.
Expected: The ids of the same members.
Got: "towline: you have no job 1", exit 1.
Cause: client/client.py, `branch`, asks for the parent's status first, and coordinator/state/user_requests.py, `_branch`, looks the parent up before it answers a known key. Read; the effect was seen.
Repeats: 3 of 3
Control: The parent is only cancelled, and the repeat gives the same ids.
Known: no. `key-refused-once-source-is-removed` was the same mistake for `--input-from`.
Fix: Compare a repeat with the branches' own specs, which name their parent. By reading, `branch last --key K` cannot be repeated either, since `last` then means a member.
Found by: the tester of the command line and the Python API
