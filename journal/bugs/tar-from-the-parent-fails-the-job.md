# `tar -C .. RUN` failed the job, though it read only the job's own files

Found by a model testing unchanged programs. The job failed after all its work, and the remedy would have sent every other run beside it.

**Cause.** Each open of a directory for reading was judged as a listing. `tar` opens it only as a base for `openat`.

**Fix.** From level 4, a directory whose listing would fail the job opens as an empty stand-in below `UNLISTED`. A path that starts there is walked from the
true place, and reading its names fails the job with the old reason. The stand-in is known by its path, so this also holds after a move.

| Option | Result |
|---|---|
| Tell `opendir` from `open` by the flags | Not built: `find` and Rust list what a plain `open` gave. |
| Judge every listing when it is read | Not built: it changes the listings that work, and after a move the open directory may not be the judged one. |
| A stand-in, only where the job failed before | Kept. |

The first version turned a loud failure into a silent one: `/dev/fd/5/NAME` was left to the kernel, which found nothing in the stand-in. Such a path is now
walked from the descriptor, which also mends it for a folder that was brought.

**Limits.** A static or Go program's open still counts as a listing, since its reads are not watched. `fstat` of the stand-in gives another inode number than
`stat` of a directory above the working directory.

**Cost.** One `readlink` for each read of a listing in the bundle or in `/proc`.

**Tests.** `test_a_directory_that_is_only_opened_fails_nothing` and `test_an_opened_directory_serves_after_a_move_and_is_never_listed_as_empty` in
`tests/end_to_end/test_left_behind.py`.
