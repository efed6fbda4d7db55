# What an id means, and how a chain ends

Each place read ids with its own pattern, and an array's first member shared its id with the array. The options below were weighed by reading, and only the
chosen ones were built.

## The first member's id

| Option | Verdict |
|---|---|
| The caller's own id always means the caller | A first member that submits the analysis with `afterok:$SLURM_ARRAY_JOB_ID` would not wait for the others. |
| The array gets an id of its own | The documented id, and every stored one, would change. |
| The first member's script gets the alias that no call has | Chosen. `%j` in that member's file names changes with it. |

That alias alone left no member with the array's id, so `[ $SLURM_JOB_ID = $SLURM_ARRAY_JOB_ID ]` picked none. Equal ids cannot also tell a member from its
array. So the ids stay equal if the scripts use both variables outside dependencies and messages, and the variable that their dependencies name decides what the
id means. Where that is unclear, the call fails the job and names two forms that are clear. Refusing every such script was the other option, but those ran
rightly before. A comparison in a file that the submission does not see is still missed. For an array that a job submits, it sees only the script itself.

## Cancelling a successor

| Option | Verdict |
|---|---|
| Take the call out of the list | A checkpoint may have made its job already, and other calls may depend on it. |
| A second list, of withdrawals | Every report and record that has calls would need it, with a count of its own. |
| One more entry in the list of calls | Chosen. It counts once and rolls back like any call, and uses one of the 999. |

The job is always made and then cancelled, so the result does not depend on when checkpoints came.

## Failures that end a chain

`afterany` is written for a script's own failures and for time limits. If Towline itself cannot carry a job on, the next leg meets the same trouble after it
has queued its own successor, and nothing bounds that. So these fail all jobs that the failed one had submitted: a refusal, a job that cannot be checkpointed
or never fits, a step that fits no pilot, and a repeated fault of Towline's. The cost is that a clean-up job of such a script does not run either.
