# `submit --key`, repeated after Ctrl-C, returned the cancelled job

Found by a model that tried the leads about the clients. If the interrupt came between the commit and the answer, the repeat exited 0, and nothing ever ran.

**Cause.** A withdrawal cancelled the request's jobs, but left them the key. It also cancelled them if another client had been given them since.

**Fix.** Withdrawn jobs move to a submission of their own, which frees the key. Once another request has been answered with the jobs, the first cannot withdraw them.

**Tried and rejected.** A flag on the submission: the next one under that key would overwrite the record that the old jobs point to.

**Test.** `tests/cli/test_keys.py`, `test_an_interrupted_submission_frees_its_key_...`, which withdraws at that very point.
