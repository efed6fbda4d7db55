# A batch script that is filled from a template runs with the directives of an older file of its name, such as one rank in place of three

**Found by** the tester of the command line and the Python API. `submit --array 4 --template job.in:job.sh ./job.sh`, where an older `job.sh` is in the directory. Some file must be there, or the program is not found. It runs the template's commands on the old file's one task, and completes.

**Cause.** client/members.py, `expand`, calls `read_batch_script` on the file on the disk, and fills the templates last.

**Fix.** The template is refused if its directives differ from the file's, or if a queue's directive has a placeholder. The interpreter and the modules are read from the filled text.

Reading the directives from the filled text was considered. They decide the array and the templates themselves, so there is no filled text yet when they are needed.

**Test.** `tests/client/test_job_files.py`, `test_a_filled_batch_script_has_no_other_directives_than_the_job`.

**For users.** A batch script that was filled from a template ran with the directives of the older file of its name.
