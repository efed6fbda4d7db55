# A follower silently read the last cycle's file of `--writes`

**Fixed.** Found by a model testing the clients and connectors.

**How it showed.** An analysis had `--writes` on one file of the archive. The forecast after it had no such option, and began with the old file.

**Cause.** A single file was recorded nowhere, so the check for lacking changes saw only folders.

**Fix.** `SubmitterPaths.written_files` lists them, and the follower fails before it starts, with the option that it needs. The field is left out when empty, and a repeat under a key is also tried without it, so keys of earlier releases still hold.

**Test.** `tests/end_to_end/test_forwards.py`.

**Limit.** A job that an earlier release has submitted has no such list, so its followers are not checked.
