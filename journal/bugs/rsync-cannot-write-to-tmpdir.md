# `rsync` 3.5 could not copy into `$TMPDIR`

Found by a model testing unchanged programs. `rsync -a forcing/ $TMPDIR/stage/` ended with "Too many levels of symbolic links", and a script without
`set -e` completed without its files.

**Cause.** This rsync opens one name of a path after another, and follows links by itself. The links in `$TMPDIR` are shown as folders, by their whole
paths. But once `/proc/thread-self` is open, the kernel calls it `/proc/PID/task/TID`, so `fd/800` below it showed as a link, which led back to itself.

**Fix.** The walk in `native/files/mapping.c` takes `fd/800` of one of the process's own threads for the job's root. Doing so for `/proc/PID/fd/800` too was
dropped, since `find /proc/self/fd` would then go through the job's files.

**Also tried, and right.** `rsync` with `--temp-dir`, `--link-dest`, `--backup-dir` and `--log-file`, from `$TMPDIR` and from a brought folder; `install -D`,
`cp --parents`, `realpath`, `git`, and Python's `os.fwalk` and `shutil.rmtree`.

**Test.** `test_tmpdir_can_be_reached_a_name_at_a_time` in `tests/files/test_submitters_paths.py`.
