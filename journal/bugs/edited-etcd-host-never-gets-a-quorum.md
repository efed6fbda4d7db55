# After an edit of `etcd_peer`, no coordinator ever led

Found by a model testing the operator's tools. The etcd addresses were given another name of the same host. `init` said that the credentials were ready, `up`
succeeded, and only etcd's log said that the certificates were not valid for that name.

**Cause.** Only missing credentials were issued, though a coordinator's names the hosts in `etcd_peer`, `etcd_client` and `web`.

**Fix.** `init` and `export` issue a coordinator's credential again if it lacks one of these hosts. It keeps its serial number, so `revoke` shuts out both
copies, also where an earlier release drew that number at random. Revoking the old one at once would stop a replica that still runs on it. `doctor` names a
host that the certificate lacks, for a file that was edited at the site.

**Test.** `tests/net/test_holders.py`, `test_a_coordinators_certificate_follows_its_hosts_...`.
