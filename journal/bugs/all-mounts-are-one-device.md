# All file systems outside showed one device

Found by a model testing the fix of [fortran-rereads-forcing-after-move](fortran-rereads-forcing-after-move.md), which caused it.
`os.path.ismount` and `stat -c %m` missed every mount point.

**Fix.** The bundle lists the submitter's mount points, and each of their file systems gets a made-up device. The node's own mount points
were rejected: they differ between sites, so a file would change its device at a move. One that only a site has is therefore not seen.

**Test.** `tests/end_to_end/test_submitters_files.py`, `test_a_brought_folder_shows_the_submitters_times_modes_and_links`.
