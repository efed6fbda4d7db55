# `wait` failed at once if a job was removed before it had seen the end

Found by a model testing at scale. `wait 1-4` was suspended while two members completed and were removed. It exited 1 with "you have no
job 1", while the others still ran. `run`, `cancel`, `hold` and `checkpoint` watch in the same way.

**Cause.** One unknown id refused the whole request, and a removal left no trace.

**Fix.** The records keep how the last 100,000 removed jobs had ended, in about 5 MB, and the leader gives that to a watcher. An earlier fix kept it in
memory, so that a removal would leave no record at all. But then `wait` still failed after a restart of the coordinator.
`logs -f` and `cat -f` still fail, since the rest of the output is gone.

**Test.** `test_a_job_that_is_removed_before_its_watcher_has_heard_is_given_as_it_ended` in `tests/cli/test_control.py`.
