# An old log from an archive made a failed run `completed`

Found by a model testing what programs see.

**How it showed.** `--before 'tar xzf last.tgz'` unpacked the last segment's log, and the model stopped with status 0 before it opened its own.

**Cause.** The check left out inputs and copies of files that were read. A member of a compressed archive is neither.

**First fix.** A file does not count if its time was set to over ten minutes before the job was placed, by both the coordinator's clock and the node's. A job that has resumed does not know when it
first began, so there the newest input's time is the bound. The time must have been set within 3 s of the file's making: the first try also failed a true log
after `touch -r`, which a tester found.

**Rejected.** Leaving out every file whose time was set: `mv $TMPDIR/log .` sets it too. The time of submission: a `rerun --from-checkpoint` is submitted after its log was begun.

**Now** the dates are gone: [what `before` wrote, and what came before `MPI_Init`, does not count](undated-old-log-passes-success-check.md).

**Test.** `tests/cli/test_paths.py`, `test_an_old_log_from_an_archive_shows_no_success`.
