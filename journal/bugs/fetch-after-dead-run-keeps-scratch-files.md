# `run` is killed during a chain, and a fetch of the last leg leaves a half-written file that the first leg had removed

Found by a model testing upgrades and restores.

**How it showed.** `part.1` stayed in the directory, with status 0 and no note.

**Cause.** `following.outdated` in `client/fetching/` took only what checkpoints of the fetched job had left.

**Fix.** It also takes those of the jobs whose changes that one's inputs hold. It does so only for a leg, or in the job's own directory: another follower may lack their files without having removed them.

**Test.** `tests/client/test_interrupted_chains.py`.
