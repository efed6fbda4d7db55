# Fetching the last job of a chain left the earlier job's changes out

Found by a model testing the clients. `restart.nc` stayed at day 0 beside results of day 30.

**Cause.** A file counted as untouched if it equalled the job's input, though that input had come from another job.

**Fix.** The joined tree marks given files apart from templates, and a fetch does not take them for what the directory held. A
given file with the size, time and mode of the job's own is not marked, so a namelist that merely passed through the earlier job
keeps the user's later edit. The user's version becomes `.yours`: the giver may have run in another directory, so nothing shows
that overwriting is meant.

**Tried.** Comparing with the submitted tree is not possible, since that is collected once the job has its files.

**Test.** `test_the_last_job_of_a_chain_...` in `tests/cli/test_needs.py`.
