# A file that was delivered before an upgrade blocked the next leg, or a rerun, after it

Found by a model testing upgrades and restores. A delivering job completed under `1d6c495b`. After the upgrade, a job from that directory rewrote the file and stayed `paused`:
"Something that the job has not delivered is in the way". A `rerun` met the same.

**Cause.** That release deleted a completed job's ledger, so nothing in the destination showed that the file was no master copy of the user's.

**Fix.** The old job's output shows it. A round names the user's jobs that an earlier release accepted, and that have completed with the same destination.
A file counts as delivered by one of them if its output has that content and time there, and its inputs did not. It is then replaced by the usual rules, and stays readable.

Trusting any file that is older than the upgrade was rejected by reading, since it would overwrite master copies. Naming the old jobs only once a round was blocked would have shown a false `paused` for a moment.

**Limits.** A round names the 16 newest such jobs, those that it repeats first. A removed job shows nothing. Such a file is still in the way until it is moved, as the reason says.

**Cost.** Each term reads a user's old jobs once, 2,000 for each round. A round that finds a file in its way reads those jobs' lists of files.

**Tests.** `test_an_output_stands_in_for_a_ledger_...` in `tests/store/test_delivery_seals.py`, and `test_a_round_names_the_jobs_...` in `tests/coordinator/test_deliveries.py`.
