# A `singleton` job finds a file that the user has removed below `--writes`

Found by a model that tried to break the fixes. It came with the new merge of chains.

**How it showed.** A job takes a file from an inbox below `--writes` and removes it. After a plain `fetch`, the next `singleton` job takes
the file again.

**Cause.** A namesake was not followed once the input directory had all of it, although a written folder lacked its removals.

**Fix.** The receipts of the written folders count too.

**Other options.** A first version read the receipts' spans as if they left out their last ids, and so followed namesakes that the directory
had wholly had. The test caught that.

**Test.** `tests/client/test_marks.py`: `test_singleton_follows_a_job_whose_removals_a_written_folder_lacks`.
