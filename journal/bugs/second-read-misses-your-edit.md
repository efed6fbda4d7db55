# A job of the stand-ins reads an input again after its user has edited it, and completes with the old version

Found by a model trying what the journal admits.

**How it showed.** The job read `namelist`, the user edited it, and the job read the old text again and completed.

**Cause.** Only the first read of an input on each node was logged, and the earliest was kept.

**Fix.** Each opening or rewind lets the next read be logged again, each `exec` counts as a read, and the last is kept.

**Other options.** Logging every read would fail a sound job that keeps a file open while the user replaces or removes it. A restore maps a job's programs again, so that is no later read either. Python opens a source again to quote it in a warning, so only a process's first opening of a `.py` file counts. That also passes a process that reloads an edited module.

**Cost.** As for [listings](listing-misses-your-change.md).

**Test.** `test_a_later_read_counts_if_the_file_was_opened_anew`, and those of a restart and of a quoted source, in `tests/end_to_end/test_stale_names.py`.

**For users.** If you edited an input while a job of the stand-ins ran, that job's later steps read the old version.
