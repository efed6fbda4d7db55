# `run` calls the files that it has just brought back from a side job late inputs, and advises `put`

**Fixed.** `tests/client/test_late_input_notes.py` shows it.

Kind: wrong message
Rank: 3
Area: Clients
Promise: ST7: `run` names a file that the user has made too late.
Trigger: Under `run`, a leg submits a side job and the next leg. The side job ends, and the leg then takes a checkpoint.
Expected: No note.
Got: Up to three times for each leg: "mean.nc was made after the submission, so the job does not see it ... To send it, run towline put", for the side job's results and its `slurm-*.out`. These use up the three notes that a true late input would get.
Cause: `Returns.following` brings the ended side job back before the checkpoint, and `retire_record` then retires its record. `LateInputs.look` in `cli/late_inputs.py` asks only `FetchedPaths`, which does not read `written_by_runs`.
Repeats: every time, and in 9 of 10 ordinary chains with checkpoints
Control: With no checkpoint there is no note.
Made by: not traced. 1d6c495b prints no such note.
Found by: a model testing the clients

**Fix.** A name gets no note if it is, or holds, a file that is still as a retired record has it. The name alone would not do, since that record outlives the run.
