# A job rewinds a file that it holds open, and fails if its user has put another in its place

Found by a model testing the newest fixes. [The fix for later reads](second-read-misses-your-edit.md) made it, and no release had it.

**How it showed.** A job had `ocean.nml` open, the user edited it with `sed -i`, and the job rewound and read again, as Fortran does for each group of a namelist. It read `FAILED`, though in one directory its descriptor would still have led to the old file. So it was with a first read long after the opening, with a removal, and with another job's change.

**Cause.** A rewind was logged like an opening, and any change of the path before a read counted.

**Fix.** The job also records when it last opened each input. A change between that and the read counts only if it was a write to that very file. For another job, its output tells whether the inode is the same. For the user, either the folder has not changed since the opening, or the file was born before that and its last change was a write.

**Other options.** To ignore rewinds would miss `echo new >ocean.nml`. To record inode numbers at the submission would make equal inputs differ. Neither was built.

**Cost.** About 12 more bytes in each cut for each opened input, and a row in the record of rivals for each write in place and each read that comes over 10 ms after its opening. Where a file system keeps no times of birth, the user's write to an open file is missed if its folder has changed too. So was [one that is followed by a `chmod`](chmod-hides-write-to-open-input.md).

**Test.** `test_an_open_file_shows_only_a_change_in_place` in `tests/end_to_end/test_stale_names.py`.
