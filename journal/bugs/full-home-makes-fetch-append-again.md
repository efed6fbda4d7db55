# With a full home, each fetch appended the lines again

Found by a model testing the clients. Three fetches gave three copies, with exit 0.

**Cause.** Errors in saving the record were ignored, and with no record the file was never compared.

**Fix.** Bytes that were in the file before its ledger began are searched for the job's lines. If the ledger cannot be saved,
`fetch` appends only where the result is exactly the job's file, which its time then proves, and otherwise refuses. `run` goes
on, since it may hold the only copy. See [fetching-again.md](../fetching-again.md).

**Tried.** Searching always would drop the second of two equal lines. Refusing always would stop fetches that work today with a
read-only home.

**Test.** `test_a_lost_record_...`, `test_with_no_room_...` and `test_the_same_line_from_a_plain_run_...` in
`tests/client/test_appending.py`.
