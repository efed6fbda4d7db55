# The second year of the stand-ins extends a delivered series, and reads RUNNING for ever if the first had ended before it was submitted

**Open.** `tests/known_issues/cases/late-dependency-cannot-deliver/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: hang
Rank: 2
Promise: D8, `docs/delivery.md`: "the first later job that takes it as an input and changes it", from another job, may replace a delivered file. W5: a job with `--dependency` gets the changes of those that it follows. `docs/workflows.md` itself advises `--deliver`.
Trigger: Stand-ins with `--deliver`. A job follows an ended one with `afterok`, and appends to (or rewrites) a file that the first has delivered. Cylc and Snakemake always submit after the end, with no dependency, which hangs likewise.
Expected: It completes, as it does if it is submitted a moment earlier.
Got: `paused` without end: "Something that the job has not delivered is in the way". The workflow stands still. If the user removes the file as told, the next year stops again.
Cause: `Queue._is_settled` in `client/workflows/queue.py` drops a dependency on a job whose files are back, so the series is now a plain input from the user's directory. `Judge._take_over` in `store/server/delivery/judging.py` refuses such an input unless it was submitted from the destination itself, although it equals the delivered file and the ledger names the same user.
Control: The second job is submitted while the first has yet to end.
Fix: Keep a settled dependency for delivery's sake, or mark inputs that a poll has brought back as given.
Found by: a model testing the clients
