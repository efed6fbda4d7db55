# A follower reads a stale folder of `--writes` that it names through an inherited variable

Found by a model that tried to break the fixes.

**How it showed.** A job changes a folder of `--writes`. Its follower lacks that option, and runs `cat "$OUT"/day`, with `OUT` from the
shell. It was not refused, as it is if it spells the path out.

**Cause.** The gatherer searched only the script's text and the variables of `--env` for the folder.

**Fix.** It first fills in the variables that the script names. A program that builds the path by itself is still not seen.

**Test.** `tests/end_to_end/test_followers.py`, in the test of a written folder.

**For users.** A follower that lacked the `--writes` of the job before it read that folder as it was before that job.
