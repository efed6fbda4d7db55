# `down` killed `local` jobs unsaved if the home was named by another path than at `up`

Found by a model testing shapes of deployment. With `TOWLINE_HOME` through a symbolic link at `up` and the real path at `down`, the job started again from nothing.

**Cause.** The `local` provider found its pilots by comparing the text of `--home` in their command lines. An agent that restarted under another name missed them too.

**Fix.** It asks whether that path is the same directory. The home's path is still not resolved, since a batch site's nodes may know it only by the link.

**Test.** `test_down_has_the_jobs_on_local_pilots_checkpointed_first[link]` in `tests/cli/test_stopping.py`.
