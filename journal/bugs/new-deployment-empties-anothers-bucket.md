# A new deployment with another's `s3_url` advised `accept-loss`, and then deleted the other's data

Found by a model testing the operator's procedures. The deployment had never had a job, so the advice looked harmless.

**Cause.** Records with no id took any id that a store named for their own lost one, and `accept-loss` adopted it. A store's `path` could do the same.

**Fix.** A foreign store now says whether anything ties its data to this deployment. Nothing does if only its bucket names the id, or if the index was last
served under another authority. New records do not halt for such a store, so they never adopt its id, and `sites` says to give it an empty place. A
deployment that has really lost all its records has no use for that data. Records with jobs and no id may be an old backup that needs it, and halt as before.

**Options.** The authority alone cannot be the id, since it is replaced with the credentials. So a store notes it again whenever its own records are served.

**Test.** `test_a_new_deployment_does_not_take_...` and `test_a_store_tells_lost_records_...` in `tests/coordinator/test_whose_records.py`.
