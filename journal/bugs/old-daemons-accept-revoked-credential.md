# Earlier releases and etcd accept a revoked credential that the home never had

It remains of [revoke-misses-old-releases-credential](revoke-misses-old-releases-credential.md), where a model reviewing that fix saw it. It takes a
credential that `7f5d46f` issued, and an authority's home from a backup that is older. `revoke` then shuts the holder out of this release's daemons only.

Those daemons and etcd refuse only the serial numbers in their list. This one was drawn at random, and is stored only in the holder's own file.

**Fixed for etcd, if the credential has served.** A replica of this release keeps the numbers of the coordinators that it meets, and writes etcd's list itself, with
each of them whose holder is revoked. Replicas meet each other all the time. With real etcd, a former replica's key read the list of members before, and gets no answer now.

**For the rest no fix is possible, so `revoke` fails and says so.** The old daemons' only test is whether a number is in the list, they keep none that they have seen, and their code
cannot be changed. Naming 159 random bits takes the holder's file, or a handshake that the holder need not make. The same goes for etcd and a credential that its replica has never met.

- An earlier release's daemon now refuses the handshake. So `revoke` names it as not told, gives the upgrade step, and exits 1. After the upgrade it refuses the holder.
- For a coordinator, `revoke` signs the list and then exits 1 if a release that drew serial numbers has issued anything under this authority. The remedy is to replace all credentials.
  The authority bears no mark of its release, but each credential that `init` made is still in the home or is on the list. A held one shows that its number is random, and so
  does a listed number of more than 152 bits. One in 128 is no longer, and `init` makes at least five.

Before, it warned only if the home's own credential was revoked already, which missed a second one that had been issued while the first was valid.

| Option | Why it is no fix |
|---|---|
| Learn the number when the holder next connects, and list it | The holder chooses whom to call, and can keep to those that accept it. |
| Have etcd admit only known certificates | Its options match names, and the new credential has the old one's. Its file of authorities is read only at its start. |
| Carry etcd's peer traffic over Towline's own connections | It would mend etcd alone, and put a relay in the way of each commit. |
| Have etcd require a host name that only new certificates have | Every deployment would have to issue and export its coordinators' credentials again in order to upgrade. |

etcd admits only coordinators' credentials. Upgrading ends it for all others, and [replacing all credentials](../../docs/operations.md#replacing-all-credentials) for those.

**Test.** `test_etcd_refuses_a_former_replica_...` in `tests/coordinator/etcd/test_etcd.py`. `test_revoke_fails_for_as_long_as_anything_may_accept_the_credential` in
`tests/upgrade/test_old_programs.py`, from each release, and `test_etcd_is_in_doubt_only_...` in `tests/net/test_holders.py`.

A second model read `7f5d46f`'s check again, and found no way either: of the list it uses only the signature, the number and the serial numbers.
