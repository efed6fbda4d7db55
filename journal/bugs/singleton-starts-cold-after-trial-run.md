# A `singleton` leg started cold after a trial `run` in its directory

Found by a model testing chains and connectors. The second leg ended at day 30 and not 60, and completed.

**Cause.** Only the id in the record was compared, and the trial was job 1 of a temporary deployment.

**Fix.** The marks are kept by deployment. An earlier release's record is compared by id, time and inputs. See [the design](../whose-changes-a-directory-has.md).

**Test.** `test_singleton_does_not_take_another_deployments_job_for_its_namesake` in `tests/client/test_marks.py`.
