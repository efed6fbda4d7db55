# With `--software site`, a script read two versions of a file over a move

Found by a model that ran the known bugs about software again with that option. `cat` printed a shared table before and after it changed, and the job completed. So did a tool of the user's.

**Cause.** What a site's program reads was compared between nodes only if the job had its own system. With the site's, every shell and Python is such a program.

**Fix.** A file outside the system and the site's installations is compared for such a job too, if the submitter named it or shares its file system. Files that only a site has are
not, since that job has asked for each site's software. Jobs that were submitted before meet no new check.

**Test.** `tests/end_to_end/test_submitters_files.py`, `test_a_sites_file_among_its_software_must_not_change_over_a_move`.
