# A job that had run and waited for new nodes read PENDING

**Fixed.** Found by a model testing the clients.

**How it showed.** With no poll during its first stretch, `scancel --state=PENDING` ended it.

**Cause.** Only a poll that saw it run marked it as started.

**Fix.** So does a checkpoint, or any saved work.

**Test.** `tests/client/test_workflow_queue.py`.
