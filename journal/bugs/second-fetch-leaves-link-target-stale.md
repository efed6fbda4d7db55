# A second fetch took the first one's write to a link's target for the user's

Found by a model testing the clients. The link was replaced by a file, and its target kept the half-way state.

**Cause.** A target was compared only with the submitted size and time.

**Fix.** A target may also be written if it is as this job's last fetch left it, or is already the job's version, which covers a
fetch after `run` has dropped its record.

**Test.** `test_a_links_target_is_written_again_...` in `tests/client/test_fetching_again.py`.
