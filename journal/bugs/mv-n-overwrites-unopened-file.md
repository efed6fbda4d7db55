# In a job of over 10,000 files, `mv -n`, `mv -u` and `mv -b` overwrote an existing file

**Found by** a model testing the working directory.

**Cause.** Both files were still deferred. A call keeps the proxy's last answer, and knew it again by the request alone, which lacks the name. So the answer for the
source passed for the target's, the target was never laid out, and `RENAME_NOREPLACE` found nothing in its way.

**Fix.** `consent_for_path` also remembers a hash of the path, for every kind of request. The hash is in `struct call`, since restored processes still send the old
`struct request`. Two paths could displace each other's answers for ever only if one attempt needed both. Each handler was read for that: a missing source ends the attempt before the target is looked at.

**Test.** `tests/files/test_first_uses.py` makes 31 calls as the first use of their files, and compares each with a plain directory.
