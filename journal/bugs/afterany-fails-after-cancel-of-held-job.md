# The user cancels a held job, and its `afterany` follower fails with "every copy of the output of job 1 is destroyed", though nothing is lost

Found by a model testing the core.

**How it showed.** A job that has run is cancelled while it has no ranks. The case holds it first. By the code, a job that waits in the
queue between two pilots is no different, and neither is one that fails there. The follower fails, and tells the user that the output is
destroyed.

**Cause.** The gathering read only a job's output, and took the lack of one for its destruction.

**Fix.** `Job.result` is the output, or else the newest checkpoint. See [the design](../merging-followed-jobs.md).

**Test.** `test_a_follower_gets_the_checkpoint_of_a_job_that_was_cancelled_while_held`, in `tests/end_to_end/test_followers.py`.
