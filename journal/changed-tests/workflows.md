# Changed tests: workflow tools

The commits that made the stand-ins changed no test that existed at `30c39928`.

| Test | Change | Verdict |
|---|---|---|
| `test_files_that_never_come_back_end_the_job` (new) | A poll, and no longer a first `scancel`, leaves the job `COMPLETING`. | The old line asserted [a bug](../bugs/files-come-back-after-scancel.md). Judged by the author of the fix. |
