# An earlier run's last words passed the success check

Found by a model testing the clients. A failed run completed if its log was overwritten without being truncated, or was rotated
or linked and then appended to.

**Cause.** The old part of a file was guessed from names and sizes.

**Fix.** The check skips just the ranges whose source is still the input's chunk. A log that is emptied and written the same
again can get the same chunk at a cut, so a cut also stores which inputs were emptied. A file is no longer passed over for
having an input's size and time.

**Test.** `test_only_what_the_job_wrote_to_a_file_shows_success` in `tests/pilot/test_jobs.py`.
