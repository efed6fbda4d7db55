# A stop file made during a run never reaches the model

**Open.** Found by a model that ran the known bugs. `run` now says so within a second, but the file still does not arrive.

**Cause.** A job works on a copy of its inputs as submitted. No node can see the submitter's directory, and after `submit` no process
watches it.

Sending new files along is no safe fix. The other jobs of that directory and fetches into it also make files there, so a job's result
would depend on its neighbours. A rollback would also have to bring each file again at the same step. It would take a command that names
the file, with a record like that of signals, which is a new feature. So no fix is possible for a file that is merely made: after `submit` has returned,
the submitter's machine may be off.

**Done.** `run` watches the top of each input directory, and names the first new file and the ways to stop the job (`cli/late_inputs.py`).

**Test.** `tests/cli/test_run.py`, `test_a_stop_file_that_cannot_reach_the_job_is_named_while_it_runs`.
