# Everyday commands read every archived job

Found by reading who lists all jobs. A submission with `--dependency`, the end of each `run` of a batch script, `hold --all` and `release --all` each fetched the status of every job
that their user may see, to pick a few. For an admin, as a deployment's only user is, that is the whole archive. The client also copied its list for each page.

Fixed. A page can be limited to jobs that have not ended, or to some names and arrays, and neither opens other pages of the archive. `run` asks only for jobs after its own.
`test_a_list_of_some_jobs_reads_no_others_from_the_archive` checks that.

`status` with no ids and `remove --older-than` still read them all.
