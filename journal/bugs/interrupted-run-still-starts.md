# Ctrl-C during the submission left a job that nobody knew of

Found by a model testing the clients. `run` printed "Aborted!", and the job started once its inputs reached the second site.

**Cause.** The coordinator goes on with a pending submission after its client has gone, which a client's retry needs, and the random key died with the
client.

**Fix.** On KeyboardInterrupt the client sends `Withdraw` with the request's token. That ends the pending submission, frees its upload, refuses a copy
that is still on its way, and cancels jobs that this very request has made. `run` treats all its stopping signals so. If no coordinator answers, the
message says that the job may start.

**Tried and rejected.** Waiting for the ids and then cancelling: that can take many minutes. Withdrawing by `--key` alone: it would cancel an earlier
run's jobs, or bar the key from being used again.

**Test.** `tests/cli/test_keys.py`, `test_an_interrupted_submission_leaves_no_job_running`.
