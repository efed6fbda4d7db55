# Ctrl-C ends a `rerun` that waits for a dataset's recount with "Aborted!", and the job is made and runs all the same

**Fixed.** `test_an_interrupted_rerun_leaves_no_job_running` in `tests/cli/test_keys.py` shows it.

Kind: broken promise
Rank: 2
Area: Clients
Promise: `docs/commands.md`, "If a request may have taken effect but could not be confirmed, the message says so", and a signal during a submission withdraws it (U44)
Trigger: A job has a dataset, and one site has since lost a file of it. `towline rerun` prints nothing while that file is stored, for up to `10 × patience_s`. The user presses Ctrl-C.
Expected: No job comes of it, as with `submit` and `branch`, or the message says that one may.
Got: It exits 1 with only "Aborted!", and `status` shows no new job. The job is made later and runs unattended. `rerun` has no `--key`, so a user who repeats it gets two.
Cause: `Client.rerun` in `client/client.py` sends no `Withdraw` on `KeyboardInterrupt`, and the coordinator keeps the pending submission. That mattered little while a rerun was answered at once.
Repeats: 2 of 2.
Control: `submit` in its place, interrupted at the same moment, makes no job.
Made by: adea37a8, the fix of `scripts-job-is-accepted-with-one-dataset-copy`, made the wait. Under 1d6c495b the same rerun is answered at once.
Found by: a model checking a record of load under faults

**Fix.** `rerun` withdraws its request, as `submit` and `branch` do, and says so if it cannot. `branch` now shows its ids before it hangs up, as `submit` does, since an interrupt there would have hidden jobs that run.
