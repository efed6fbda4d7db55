# stale-communicator-wrong-sum

Found by a model testing messages and MPI. After a delete callback had made a collective call, the next communicator added over the freed one's ranks.

**Cause.** A table of handles saved asking for the attribute that holds a communicator's state. The callback ran after Towline's own and filled the table again, and the library gave the handle out anew.

**Fix.** The table is gone, so only the attribute says what a handle is. From level 2 the state also outlasts the attribute until the last callback has run. Otherwise ranks that set their attributes in different orders would number their calls differently. [The options](../communicators-lives.md).

**Test.** `tests/other_mpis/test_habits.py`, `callbacks`.
