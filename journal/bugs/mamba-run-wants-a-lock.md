# `micromamba run` failed in every job

Found by a model that tried the leads about the clients. It could not lock `~/.cache/mamba/proc`, and the printed remedy did not work at a site without that home. As the job's first word it also came without its environment.

**Cause.** Caches are read-only, and this one is a list of running processes that `mamba run` will not do without. The words of a command were searched one at a time.

**Fix.** A job that is seen to call it gets `MAMBA_USE_LOCKFILES=false`, and a node shows that folder as empty. The command's words are searched together.

**Tried and rejected.** The variable alone: it works only if the submitter has the folder. Moving `XDG_CACHE_HOME` to `$TMPDIR` would hide the user's own caches.

**Test.** `tests/programs/test_scripts.py`, `test_mamba_run_...`, and `tests/end_to_end/test_left_behind.py`. The real program was run by hand, on a lab.
