# A job passes 5,000 file names to `sbatch`, and fails with "its answer would exceed 128 KiB", which names neither the cause nor a remedy.

Found by the tester of work under stress.

**How it showed.** `sbatch post.sh history/*.nc`, with 150 kB of names, failed the caller, with thousands of characters of names in the
reason.

**Cause.** The proxy sent all the words back to the stand-in, within an answer of at most 128 KiB.

**Fix.** If they do not fit, the stand-in is told to add its own arguments. A job's limit of 256 KiB then applies, with its own message. A
reason quotes only the start of a call.

**Test.** `tests/end_to_end/test_chains.py`: `test_a_call_may_have_as_many_arguments_as_a_job`, and a case of
`test_a_call_that_cannot_be_honoured_fails_the_job_by_name`.
