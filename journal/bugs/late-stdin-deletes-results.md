# A byte on an inherited stdin deleted the results

Found by a model reviewing the manual's caveats. A key press during `ssh host towline run ...` gave exit 1, no files and no deployment.

**Cause.** The refusal was raised between the two blocks that marked the temporary home to be kept.

**Fix.** See [killed-run-deletes-files](killed-run-deletes-files.md). The check now comes after the files are back, and `run` still exits 1, saying
that the results may be wrong.

**Tried and rejected.** Keeping the deployment and bringing nothing back. Under `mpiexec` the files would be there, and the byte is nearly always an
accident.

**Test.** `tests/cli/test_run.py`, `test_an_inherited_pipe_is_not_waited_for_but_may_not_speak_late`, which used to assert that no file came back.
