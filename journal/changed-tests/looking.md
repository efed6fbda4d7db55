# The test of files that no checkpoint has

`test_files_that_no_checkpoint_has_are_shown_and_marked` in `tests/end_to_end/test_looking.py` failed once, on a machine with over twice as much work as cores. The logs show that the pool's workers had come before the queues' pilots. So the job began there, and was rightly moved to free slots 15 s later, in the middle of the test's reads. A move takes a checkpoint, and the test assumes that there is none.

The job is now tied to one batch site. Its checks are the same. [A second reader](second-reading-since-18528a26.md) has checked that.

One lead comes from the same logs, and was not followed: until that move, the scheduler asked a batch site for two pilots about once a second, and released them at once.
