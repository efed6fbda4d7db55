# `wait` crashed on a removed leg that delivers

**Fixed.** A model checking the record under faults found it, as `TypeError: JobStatus has no field 'submitter'`.

**Cause.** The client copied every field of a removed job's record into a status. One was set only for jobs that deliver.

**Fix.** `Removed.status` copies the fields by name, for the client and the page alike.

**Test.** `test_a_removed_job_reads_as_it_ended_whatever_else_its_record_has` in `tests/coordinator/test_chain_places.py`.
