# A rerun destroyed a file of the job that had followed the first try

**Found by** a model reviewing the design of the core.

**How it showed.** A follower saved a failed job's dropped file under another name. The failed job was rerun and removed, and the rerun overwrote the
only copy.

**Cause.** Nothing recorded that another job had the file's address.

**Fix.** A rerun keeps every version that an earlier try delivered, whether or not that try still exists. Listing the tries' roots would not have been
enough, since the first try is removed here.

**Test.** `test_every_root_of_every_job_reads_as_it_first_did` in `tests/store/test_delivery_seals.py`.
