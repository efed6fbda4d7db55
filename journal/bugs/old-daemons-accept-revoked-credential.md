# Earlier releases and etcd accept a revoked credential that the home never had

It remains of [revoke-misses-old-releases-credential](revoke-misses-old-releases-credential.md), where a model reviewing that fix saw it. It takes a
credential that `7f5d46f` issued, and an authority's home from a backup that is older. `revoke` then shuts the holder out of this release's daemons only.

Open, and no change was tried. Those daemons and etcd refuse only the serial numbers in the list. This one was drawn at random, and is stored only in the
holder's own file.

| Option | Why it is no fix |
|---|---|
| Learn the number when the holder next connects, and list it | The holder chooses whom to call, and can keep to those that accept it. |
| Have etcd admit only known certificates | Its options match names, and the new credential has the old one's. |
| Carry etcd's peer traffic over Towline's own connections | It would mend etcd alone, and replicas of two releases could not meet during an upgrade. |

etcd admits only coordinators' credentials. Upgrading ends it for all others, and [replacing all credentials](../../docs/operations.md#replacing-all-credentials) for those.

**Test.** `tests/known_issues/test_deployments.py` has one with that release's daemons, and one of the list that etcd reads.
