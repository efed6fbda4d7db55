# `revoke` from a restored home missed a credential of an earlier release

Found by a model testing the operator's procedures. The home had no file for the person. It advised `add-user` and `revoke`, which exited 0,
and the person was still served.

**Cause.** That revokes the first serial number that follows from the name. `7f5d46f` drew them at random, and nothing remembers them.

**Fix.** A certificate with a random number is refused once its holder's first derived number is in the list. Revoking a random one lists
that number too, since the holder may have others. Exiting 1 would have been honest, but the home cannot tell this case from a plain one.

**Limit.** etcd and the daemons and pilots of an earlier release read only the list: see [what remains](old-daemons-accept-revoked-credential.md).

**Test.** `test_a_home_that_never_had_an_earlier_releases_credential_revokes_it` in `tests/net/test_holders.py`.
