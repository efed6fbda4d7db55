# A rescue left out what the job wrote through a link

Found by a model testing the clients. With `output -> ../scratch` and a full disk, `rescued-*` held only the log.

**Cause.** The copy went into directories only.

**Fix.** `client/rescue.py` also asks the node for each target of the input directory's links, and puts what has changed in the
place of the first link to it, or under `outside/`. Each file is read in one version, and one that fails does not stop the rest.

**Tried.** Following the job's links instead would miss a target whose link the job has removed, and needs a guard against
loops.

**Test.** `test_run_fails_with_the_remedy_...` in `tests/cli/test_stopping.py`.
