# `micromamba run` failed at another site if its user had set `XDG_CACHE_HOME`

Found by a model testing the clients. It could not list `$XDG_CACHE_HOME/mamba/proc`.

**Cause.** [The empty folder](mamba-run-wants-a-lock.md) was shown only below `.cache`.

**Fix.** It is also shown below the submitter's `XDG_CACHE_HOME`. A node does not see what a script exports, so a job that is seen to call `mamba run` gets it below any folder. The file by which it tests whether it can write there is refused without failing the job, whatever the cache's name.

**Rejected.** Showing every missing `mamba/proc` as empty to all jobs, which could hide a user's data of that name.

**Test.** `test_the_folder_that_mamba_run_lists_follows_the_users_variable` in `tests/end_to_end/test_left_behind.py`. The original case was rerun with the real program.
