# `du /dev/shm` failed the job over Towline's own folder

A lead from a model that tried to break the fixes to `/dev/shm`. It repeated with `du`, if a proxy had ever run where the job was submitted. `ls -l` passed.

**Cause.** The survey took `/dev/shm/towline-UID` for a folder of the submitter's that had been left behind.

**Fix.** It counts among the paths that describe the machine, as other runtimes' objects there do.

**Test.** `tests/programs/test_judging.py`, `test_towlines_own_folder_in_shared_memory_is_not_taken_for_the_submitters`.
