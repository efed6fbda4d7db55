# Each leg queues its successor first, the last leg cancels that successor, and the chain runs on for ever beyond the end of the experiment

Found by a model testing what users report of other queues.

**Trigger.** The common daisy chain: `next=$(sbatch -d afterany:$SLURM_JOB_ID job.sh)` at the top, and `scancel $next` once the last year is done.
Nothing is refused at the submission.

**Result.** The refused `scancel` fails the leg, but the successor is still made, and `afterany` starts it. It runs the model again, overwrites the
final restart file, and fails in the same way. One such chain ran 48 legs until it was stopped by hand, and nothing bounds what it takes from the
allocation.

**Cause.** The proxy refused every `scancel` of another job, and the coordinator took that refusal for a script's own failure, which meets `afterany`.

**Fix.** A `scancel` of the script's own call is recorded among its calls, and counts with them. `run` leaves such a job out. A failure for something
that Towline refuses is marked in its cause, and fails all jobs that the failed one had submitted. See [the design](../ids-and-ends-of-chains.md).

**Test.** `tests/end_to_end/test_ids_and_ends.py`, `test_the_last_leg_cancels_the_successor_that_it_has_queued`. The two tests after it cover a
checkpoint in between, and refusals.
