# The user removes a bad file of a leg that came back before the upgrade, and a job that follows the chain silently gets it back

Found by a model testing upgrades and restores.

**How it showed.** Under `1d6c495b`, leg 1 writes `obs.1` and is polled. After the upgrade the user removes that file, and submits a job with `afterok` on leg 2. It reads `obs.1`, and completes.

**Cause.** The release left no marks in the receipts, so the merge could not tell a removed file from one that had not come back.

**Fix.** That release's records of its fetches do list each version that it wrote. A submission names those that are gone in `Tree.removed_since_fetch`, and the merge leaves out the writes that made them. A repeat under a key is also tried without that field, so old keys still match.

**Rejected.** Failing every follower in doubt would turn away all that follow an unfetched chain. Marking whole jobs from those records would lose files after a partial fetch.

**Limit.** The old release dropped a removed file from its records at the next `run` or poll that brought a job back. Such a file still returns.

**Test.** `tests/client/test_interrupted_chains.py`.

**Cost.** A submission with a dependency reads the directory's record of fetches.

**For users.** If you removed a file of a running chain before the upgrade, let the chain end and come back before you submit a follower.
