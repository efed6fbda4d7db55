# A model that its script copied to `$TMPDIR` ran on the site's glibc and libraries

Found by a model testing unchanged programs. `cp model $TMPDIR; cd $TMPDIR; ./model` loaded the site's `libz.so.1` in place of the user's, and
completed. A model whose library the site lacked did not start. A copy in `/dev/shm` did the same.

**Cause.** The table that the C library reads has `$TMPDIR` as a mount, but `Mounts.real_path`, which the proxy asks, knew only the copy of the
submitter's files. So a program there passed for one of the site's.

**Fix.** `real_path` knows `$TMPDIR`, under both of its names. A file that a rank has made in `/dev/shm` is the job's own too (`View.is_own`).

That alone would have broken a script that compiles in `$TMPDIR` at a site with a newer glibc than the submitter's. So a program among the job's files
that needs a newer glibc than the job brought runs on the site's. It cannot be a build that ran for the submitter. A first version compared it with
`libc.so.6` alone, which is wrong for releases that add a symbol version only to `libm`.

For programs below `TOWLINE_WRITABLE`, see [unpacked-program-gets-sites-libraries](unpacked-program-gets-sites-libraries.md).

**Tests.** `test_a_copy_of_a_program_keeps_the_jobs_libraries` and `test_a_program_that_needs_a_newer_glibc_than_the_jobs_runs_on_the_sites` in
`tests/end_to_end/test_libraries.py`. The second imitates the newer glibc with a made-up symbol version.
