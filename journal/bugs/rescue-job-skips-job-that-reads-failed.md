# A job reads `FAILED` in `sacct`, but its `afternotok` job fails with "it needs job 2 to fail, which completed".

Found by the tester of chains and connectors.

**How it showed.** A model exited 0, but read `FAILED` since the user had also written its result. Its `afternotok` job never ran, and said
that the model had completed.

**Cause.** That failure shows only at a poll, long after the coordinator has decided on the followers.

**Fix.** The rescue job's reason now agrees with `sacct`, and says to submit it again, which runs it. It does not start by itself: under
Slurm it would not have run either, since the model exited 0.

**Other options.** Holding every `afternotok` job until a poll would leave it waiting for ever where nobody polls. It was not built.

**Test.** `tests/end_to_end/test_dependencies_of_stand_ins.py`.
