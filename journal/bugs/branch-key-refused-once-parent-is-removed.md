# A `branch --key` that is repeated after the spin-up has been removed fails with "you have no job"

**Found by** the tester of the command line and the Python API. A script branches with a key, removes the parent, and is run again. "towline: you have no job 1", exit 1.

**Cause.** client/client.py, `branch`, asks for the parent's status first, and coordinator/state/user_requests.py, `_branch`, looks the parent up before it answers a known key.

**Fix.** The client first asks for the key's jobs, which name their parent. The coordinator compares a repeat with their own specs if the parent is gone. This also mends `branch last --key`.

**Test.** `tests/end_to_end/test_branch.py`, its first test.
