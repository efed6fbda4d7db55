# large-open-input-fails-at-move

Found by a model running the known bugs. A job with an open input of over 1 GiB failed at its first move to a site without it.

**Cause.** Nothing told the user or the scheduler, so all three restores were tried at one site.

**Fix.** The job's story names the file at the first cut. A site's first refusal for want of it is no strike, and the job then keeps to its other sites. A restore whose name in `/dev/shm` another job holds is no strike either, and is tried until that has ended.

**Test.** `tests/coordinator/test_promises.py`.
