# A job that e28670a launched still crashes on two long puts

It was a known bug, which a model reproduced. After the upgrade, the restored job dies of SIGSEGV in its second long `MPI_Put` of an epoch.

**Open.** No fix is possible. MPICH chose its path for one-sided calls in `MPI_Init`, from what the old provider offered, and both that choice and the
old provider's code are part of the process image. A restore must give the same bytes, so it cannot replace them.

What could be done is to tell the user. Each time such a job resumes, its history now says that it keeps an earlier release's code, and that `rerun`
starts it anew.

**Test.** `tests/known_issues/test_deployments.py` shows the crash. `test_a_job_keeps_the_level_of_its_first_launch` in
`tests/coordinator/test_levels.py` checks the line.
