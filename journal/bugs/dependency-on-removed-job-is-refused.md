# `sbatch -d afterok:2` says "you have no job 2" once that job has been removed from the stores, although `sacct` lists it as `COMPLETED`.

Found by the tester of chains and connectors.

**How it showed.** A job of the stand-ins was back, and was removed with `towline remove`. A submission with `afterok` on it was refused.

**Cause.** Every word of a dependency was looked up in the deployment before the settled ones were dropped.

**Fix.** If a job is unknown there, the stand-in drops the dependencies that its ledger shows as met, and submits again. An unmet or unknown
one is still refused.

**Test.** `tests/end_to_end/test_dependencies_of_stand_ins.py`.
