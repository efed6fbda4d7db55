# A side job's rerun replaces its delivered file, and the chain's next leg stays `paused` on that file

Found by a model testing chains with delivery, branches and reruns. It came with the fix of `rerun-of-completed-job-cannot-deliver`, before
which the rerun itself never ended.

**How it showed.** A side job's rerun replaced `mean.nc`. Leg 3, which had the first try's version, stayed `paused` on that file.

**Cause.** Only a take-over by another job left a note that a version was superseded, and a rerun's list forgets the first try's.

**Fix.** A rerun leaves that note too.

**Test.** `tests/store/test_delivery_heirs.py`: `test_an_old_version_neither_arrives_again_nor_waits`.
