# A member picks its own files with `os.path.isfile`, and fails once another has packed its own

Found by a model testing the newest fixes. [The fix for listings](listing-misses-your-change.md) made it, and no release had it.

**How it showed.** A member kept those of `os.listdir('obs')` for which `os.path.isfile(...) and name.startswith('a_')`. Another job had run `gzip obs/b_1` by then, and the member read `FAILED`.

**Cause.** A `stat` passed for part of a listing only while the folder was open. After `os.listdir`, each counted as a test by name.

**Fix, cost and test.** As for [a tidied restart file](tidied-old-restart-fails-next-leg.md).
