# `client.remove("2")` deleted job 2, and not the job named 2

Found by a model testing the clients.

**Cause.** Only the command line asked whether a number is also a name.

**Fix.** `Client.cancel` and `Client.remove` ask too. Callers that hold ids pass `by_id`. So that a whole sweep with numbers for names can still be removed by its ids, a number is not in doubt
if the job of that name is in the list too.

**Rejected.** A type of its own for the ids that `submit` returns: they lose it in a file, or in a job's name.

**Test.** `tests/cli/test_keys.py`, `test_cancel_and_remove_refuse_...`.
