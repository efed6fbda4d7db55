# The coordinators pause while a submission waits for its second copy, `run` or `submit` exits 1 with no warning, and the job runs all the same

**Fixed.** The last three tests of `tests/net/test_leader.py` show it. In the original case `run` now waits on, and exits 0.

Kind: broken promise
Rank: 3
Area: Clients
Promise: `docs/commands.md`, "If a request may have taken effect but could not be confirmed, the message says so" (U44)
Trigger: The leader changes while a submission waits for its inputs' second copy. Over 30 s later, as it still waits, the three coordinators are frozen for 12 s.
Expected: The command waits on, or says that the job may start all the same.
Got: It exits 1 with only "no coordinator answers". The job is then made and runs unattended, so a user who repeats the command without `--key` gets two.
Cause: `Submission.send` in `client/upload.py` lets the `ConnectionError` of its last `Submit` through unchanged; only `withdraw` adds the advice. Also, `insist` in `find_leader` (`net/leader.py`) counts the time in which a leader held the request against `patience_s`, so a short silence ends the call.
Repeats: 2 of 2, and once under random faults. One pause of 45 s alone made no job (2 of 2).
Control: Passes without the pause.
Made by: not determined
Found by: a model checking a record of load under faults

**Fix.** The time for which a replica holds a request no longer counts against `patience_s`. Holds of under 5 s still do, so that a replica which takes each request and drops it cannot keep a command waiting.
If the patience does run out, the session adds the doubt for every request that changes something. `rerun`, `branch`, the stand-in for `sbatch`, `put`, `signal`, `cancel` and the rest had all lacked it.
The wait that follows a confirmed `put`, `cancel`, `hold` or `checkpoint` gave up in the same way if the outage met its first request. It now waits that out too.

**Cost.** The doubt is also stated for a request that never reached a coordinator. Withdrawing the submission was rejected, since that needs the coordinator which does not answer.

**A fault of the first form.** A reader of the fix saw that a lone coordinator which waits for its mirrors holds each request for an eighth of `lease_s` before it refuses. With a lease of over 40 s, every command would then have waited for ever and given no cause. A hold must now also be twice as long as that wait.
