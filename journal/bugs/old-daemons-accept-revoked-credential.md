# Earlier releases and etcd accept a revoked credential that the home never had

It remains of [revoke-misses-old-releases-credential](revoke-misses-old-releases-credential.md), where a model reviewing that fix saw it. It takes a
credential that `7f5d46f` issued, and an authority's home from a backup that is older. `revoke` then shuts the holder out of this release's daemons only.

Those daemons and etcd refuse only the serial numbers in their list. This one was drawn at random, and is stored only in the holder's own file.

**Fixed for etcd, if the credential has served.** A replica of this release keeps the numbers of the coordinators that it meets, and writes etcd's list itself, with
each of them whose holder is revoked. Replicas meet each other all the time. With real etcd, a former replica's key read the list of members before, and gets no answer now.

**Open for the rest, where no fix is possible.** The old daemons' only test is whether a number is in the list, they keep none that they have seen, and their code
cannot be changed. Naming 159 random bits takes the holder's file, or a handshake that the holder need not make. The same goes for etcd and a credential that its replica has never met.

| Option | Why it is no fix |
|---|---|
| Learn the number when the holder next connects, and list it | The holder chooses whom to call, and can keep to those that accept it. |
| Have etcd admit only known certificates | Its options match names, and the new credential has the old one's. Its file of authorities is read only at its start. |
| Carry etcd's peer traffic over Towline's own connections | It would mend etcd alone, and replicas of two releases could not meet during an upgrade. |

etcd admits only coordinators' credentials. Upgrading ends it for all others, and [replacing all credentials](../../docs/operations.md#replacing-all-credentials) for those.

**Test.** `test_etcd_refuses_a_former_replica_...` in `tests/coordinator/etcd/test_etcd.py`. For what is open, `tests/known_issues/test_deployments.py` has one with that release's
daemons, and one of the authority's list.

A second model read `7f5d46f`'s check again, and found no way either: of the list it uses only the signature, the number and the serial numbers.
