# An older coordinator dropped `--needs` in silence

Found by a model testing the operator's tools. A new client's job was acknowledged by daemons of e28670a without its dependencies, and after the
upgrade completed without the files.

**Cause.** Records ignore unknown fields, and nothing told the client which release it spoke to.

**Fix.** `UploadPlan` states the coordinator's level. If it states none, `client/releases.py` refuses the options that e28670a lacks, for `rerun` too.
7f5d46f states none either, so those options wait for its upgrade as well; plain jobs go through.

**Tried and rejected.** Raising the handshake's version, which cuts off running pilots. A new request that asks for the level: an old coordinator
closes the connection on a request that it does not know, and the client would retry until its patience ends.

**Test.** `tests/cli/test_keys.py`, `test_what_an_older_coordinator_might_ignore_is_refused`.

**Since then,** programs of an earlier release are refused. [old-programs.md](../old-programs.md) says what became of this fix and its test.
