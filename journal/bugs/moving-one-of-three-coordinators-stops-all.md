# One of three coordinators is down and is moved to a new site, and `towline apply` now and then leaves no coordinator though all three replicas run

Found by a model testing the operator's side.

**How it showed.** Replica 0 was off, and the other two went on as a pair. An edit moved it to a site that starts first. Just as it voted there, one of the others stopped, and no command was answered again.

**Cause.** The two still had the old file, and looked for replica 0 at its old address. So they removed its member each time that it had joined. `apply` took the short-lived vote for a lasting one. A stop between a removal and the record of the pair left one member with no quorum and no pair.

The leader also admitted the new member under the old `etcd_peer`. On one machine the new one could listen there. On another host it cannot, so it would not have joined before the leader had the new file.

**Fix.** A replica names its own addresses. It is admitted under its own `etcd_peer`. While it votes, it says so each time that it asks the others, and one whose file has another address for it does not take it to be gone until it has been silent for 10 s. The leader counts the promotion itself as such a word, so there is no gap.

**Why no write can be lost by it.** The rules for voting, promoting, pairing and founding are [as they were](../etcd-safe-return.md). Only the guess that a replica is gone has changed, and only towards keeping three members.

**Considered.** Asking the moved replica at the address that it names would also let the others start cold with it. But its old host may still run, and two replicas could then answer for one number in a cold start.

**What is left, by reading.** A crash in the moment between clearing the pair and the promotion needs all three for a cold start, as it always does, and a replica with the old file cannot see the third. Give that site the new file by hand, and restart it. `apply` stops nothing in that moment.

**Test.** `test_a_replica_that_has_moved_joins_and_stays_while_the_others_have_the_old_file`, in `tests/coordinator/etcd/test_etcd.py`.
