# An old log passed the success check if the script had removed it, as `gzip` does

Found by a model checking a record of the core under faults. A script ran `gzip model.log`, and after a model that blew up with status 0 it joined the old log and the new one in the `--success-file`. The job completed.

**Cause.** `input_reads_ns` in `pilot/files/workspace.py` found reads by the access times of the inputs that were still there. A removed one soon leaves the table of files.

**Fix.** A batch script's job already logs its reads of inputs, and cuts keep that log. Any job with a success check now does so too, and the check takes the reads of removed inputs from there.

**Cost.** Such a job's checkpoints hold one number for each input that it has read.

**Test.** `test_an_old_log_counts_as_read_when_it_has_gone` in `tests/pilot/test_success_after_mpi_init.py`.

**For users.** A job that read an old log, removed it and later copied its text to the output could pass the success check though its model had failed, so check the logs of such jobs.
