# A failed attempt's files are dropped for a retry, and the job's inputs then prove to be destroyed

**Fixed.** `test_a_failed_attempt_keeps_its_files_if_its_inputs_are_destroyed_before_its_retry` and the three tests after it show it.

Kind: lost work
Rank: 3
Area: Coordinator
Promise: `docs/promises.md`, a job with nothing left to run from "keeps that attempt's files"
Trigger: A program fails with a retry left, and has no checkpoint. Every copy of its inputs is destroyed before the retry starts, or was already, unnoticed.
Expected: The job fails, and keeps that attempt's files, which are whole at one site.
Got: It fails with no output. The files were collected when the retry was granted.
Cause: `_judge_failure` in `src/towline/coordinator/state/machine/transitions.py` forgot the exit at once, although only a launch shows that the job can run again.
Repeats: Always, in the simulation. It was not staged on real daemons.
Control: With whole inputs, the retry runs.
Made by: no fix. [The earlier one](retry-drops-last-files-when-inputs-are-destroyed.md) named it as its limit.
Found by: the model that made that fix

**Fix.** The exit moves to `Job.former_exit`, and the sites that stored it keep it until the retry has started. If the job fails for its data first, those files are made durable and become its output. If a launch was lost unheard meanwhile, the job ends at once and gets them when they have their second copy, so that newer files from that launch can still replace them.

| Option, judged by reading | Why not |
|---|---|
| Have the stores look for the inputs before each retry | Every retry would wait for that, and a loss while it is queued would still be missed. |
| Keep the files until the retry's first checkpoint | They would take the room that this checkpoint needs. |
| Keep a success that is out of reach in the same way | A success counts only until the next epoch is stored. |

**Limit.** The files go as before once the retry has started, or if their site is short of room, or if the job has had to wait for room. Keeping them then could stall a sound job.

**Cost.** One copy of a failed attempt's files stays while its retry is queued or held. The simulation's [check of an output's epoch](../changed-tests/simulation-seeds.md) has gained an exception.
