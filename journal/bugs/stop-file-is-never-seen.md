# A stop file made during a run never reached the model

Found by a model that ran the known bugs.

**Cause.** A job works on a copy of its inputs as submitted. No node can see the submitter's directory, and after `submit` no process watches it.

**Fix.** `towline put ID STOP` places the file once, whatever restarts: see [user-events](../user-events.md). `run` prints that command when the file appears, and exits 1
if the job has looked for it in vain. [late-forcing-file-reads-as-absent](late-forcing-file-reads-as-absent.md) says why a file that is merely made is not sent.

**Tests.** `tests/end_to_end/test_put.py` and `tests/cli/test_late_inputs.py`.
