# After a fetch of the last leg, a poll left a file that this leg had removed

**Fixed.** Found by a model testing the newest fixes.

**How it showed.** One job rewrote a file, and its follower renamed it. The version from before both stayed. No release had this.

**Cause.** The [fix for polls after fetches](poll-fails-job-whose-fetched-file-you-edited.md) skipped all of the first job's writes, and the follower's removal knew only that job's version.

**Fix.** A job that came with a follower's fetch still writes the inputs that are as they were submitted.

**Test.** `tests/end_to_end/test_stand_ins.py`.
