# A job that a script submitted was acknowledged with one copy of a dataset's file, and failed when that copy was lost

Found by a model testing what the fixes left. West lost a file while job 1 ran, job 1 submitted job 2, and then east lost the file too. Job 2 failed and named the file,
though it completed if the user submitted it at the same moment. Reruns and branches had the same gap.

**Cause.** Only a client's upload surveyed the sites. A job that took its list of files from another job was made with no new count.

**Fix.** The coordinator has the sites survey the dataset before it makes such a job. A file of the job's version that one site alone still has goes to two stores, and the job gets a manifest
with the same names that also keeps those chunks. A script's calls wait in its record meanwhile. Jobs that ask at the same time share a survey.

| Option, judged by reading | Why not |
|---|---|
| Survey inside `sbatch`, on the node | The script would stand still for the hashing, and the calls count only with a later cut, which may be hours away. |
| Make the job, and survey before it starts | It would have been acknowledged by then. |
| Refuse the job if a holder is out of reach, as a user's is | Nobody is there to try again, so each outage would end chains that run rightly today. |
| Take a holder that is out of reach for empty | Each outage would copy the whole dataset into the stores, and the chain would wait for that. |

So the job is still made if a holder does not answer, if the files would take over half of the stores' free room, or if their copy is stuck or [takes too long](grown-dataset-stalls-chain-and-cancel.md). Its story then says that files may be down to one copy.

**Cost.** Each leg of a chain with a dataset waits for a survey, as a user's submission does: about a second for 1,000 files, and a full hashing, for up to `patience_s`, on a file system whose change times cannot be trusted.

**Tests.** `test_a_job_that_takes_its_version_from_another_...` in `tests/end_to_end/test_datasets.py`, and `test_a_recount_...` in `tests/store/test_datasets.py`.
