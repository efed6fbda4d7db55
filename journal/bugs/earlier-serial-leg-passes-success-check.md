# An earlier leg's words passed the success check, if the legs had no launcher, or had no MPI and a last step printed their logs

Found by a model trying what the journal admits. In `./model 1; ./model 2`, and in two steps without MPI followed by `srun cat log.1 log.2`, the second leg blew up with status 0 and the job completed.

**Cause.** `pilot/lead/last_steps.py` knew only steps, and told a tool from a leg only by MPI. [Two attempts](unlike-last-leg-passes-success-check.md) to recognise legs by their commands alone had failed.

**Fix.** A command now counts as the model once it has been seen to give the text. Its last leg must then give it too. Legs are commands that differ only in numbers, or in data files with the same suffix. This adds to the other rules, and lets nothing new pass.

For steps the lead already knew what each printed. In a script without steps, each program now reports its start, and `pilot/node/script_runs.py` records where its output begins and ends, in the streams and in files. Cuts hold that record, and `pilot/lead/serial_legs.py` judges it.

| Rejected, by reasoning | Why |
|---|---|
| Any program that runs twice is a leg | `./plot 1; ./plot 2` may follow the model. |
| The text belongs to whatever ran when it arrived | A model in the background or a late `tee` would make a tool the model. So a run counts only if it was alone. |
| A wrapper has given what its child gave | `./stage 1` may run the model, and `./stage 2` the plots. |

**Cost.** In a serial job with a success check, each program waits for the proxy once at its start. The last 256 runs are kept. A sound job fails, and names the command, if a like command rightly prints the text only in an earlier run. [Unlike commands](unlike-serial-leg-passes-success-check.md) remain.

**Test.** `test_the_last_leg_of_a_model_without_mpi_decides` and the next in `tests/pilot/test_success_after_mpi_init.py`.

**For users.** A job with a success check that ran a model without MPI in several legs may have completed although its last leg failed, so check the logs of such jobs.
