# `wait` or `run` is going on during an upgrade, and waits "for a coordinator to answer" for ever, though its job completes

Found by a model testing upgrades and restores.

**How it showed.** `wait` never returned, and `run` brought no files back.

**Cause.** `changes` in `client/output.py` took `OtherRelease` for an outage, like any `ConnectionError`. The first guess, that these commands ask with no `patience_s`, was wrong.

**Fix.** That error ends the command, with its remedy. `find_leader` raises it once most replicas have given it, so a replica that is down does not hide it, and one that is outdated ends no wait.

**Test.** `tests/net/test_leader.py`.

**For users.** A `wait` or `run` of `1d6c495b` still hangs through the upgrade, so stop it, and `wait` and `fetch` with the new release.
