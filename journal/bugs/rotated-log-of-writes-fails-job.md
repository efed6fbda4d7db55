# A job failed because its log of `--writes` had been rotated

**Fixed.** Found by a model testing the newest fixes.

**How it showed.** It appended a line, the log was moved meanwhile, and the job read `FAILED`. No release had this.

**Cause.** A missing file of `--writes` was not written, and [the new rule](archived-file-never-reaches-the-archive.md) failed a job for whatever went below `outside/`.

**Fix.** A missing file is written, and appended lines begin a new one. The job fails only if another version lies at the path.

**Test.** `tests/end_to_end/test_stand_ins.py`.
