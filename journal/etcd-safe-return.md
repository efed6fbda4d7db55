# Letting an etcd member come back

**Problem.** In the prototype, a member restarted with an empty or older disk while the leader was down formed a quorum with a
lagging member, and 10 of 10 acknowledged writes were lost. Raft assumes that a disk never goes back in time.

## Options

| Option | Why not |
|---|---|
| Keep a counter beside the data, and compare it with what peers remember | A whole-disk rollback takes the counter with it, and the peer that would know is the one that is down. |
| Rejoin as a learner only if the disk looks wrong | An older disk looks right. |
| Cold start by restarting the most advanced member with one other | Needs the last log entry of each, so parsing etcd's log; and it breaks if the crash came in the middle of a change of members. |
| **Never reuse a member; rejoin always, or found a new cluster from the newest records** | Chosen. One path in, whatever the disk holds, and so it is exercised at every restart. |

A cold start takes about 2 s, and a rejoin about 1 s.

## Two of three

At first any second stop needed all three. The case that hurts is one site down for days, and then a plain restart at another.

**It cannot be done in general.** Let A and B be present, with C absent. A write may have been acknowledged by B and C while A lagged, and B may
have come back with an older disk. A and B then hold exactly what they would hold had the write never been made. It does not help that A has run
throughout, or led: it may have been cut off while the others elected. Only the disk that is in doubt could testify.

**It can if C was no member.** Every write then needed both A and B. So the two remove a replica that stays away, and record that in the log.
The record is cleared, with a barrier, before anyone else is promoted. But an older disk may still say "pair", so one claim is believed only if:

| The claim | Why one bad disk cannot have made it |
|---|---|
| Comes from a member that ran in this very process | Its disk was not swapped. |
| Is on both disks | One of them is true, and that one has every write. |
| Meets an empty or unreadable partner | That is the bad disk. |

A true claim can also go stale: its holder agrees to a cold start, dies before it joins, and the other two go on. So agreeing erases the claim
from the disk first.

Two rules were considered and left out:

- **One of the pair starts with the third.** The other of the pair keeps a true-looking claim, and later founds a second cluster with a wiped partner.
- **Believing the newer of two disks that disagree.** A follower's commit index lags, so an honest disk can look older.

Removal has a cost: a replica that was only cut off can no longer step in at once if another dies. So a silent one is given `patience_s`, and
one whose port refuses 1 s. That guess decides only when, never whether, a write is safe.

Eight runs of 60 random stops and returns, with one replica's disk emptied or rolled back at will, formed 63 pairs and started cold 57 times. They
lost none of 3,281 acknowledged writes (real processes; `churn_with_absences` in the tests).

## What it took

- **`--force-new-cluster` drops entries past the member's own commit index.** A follower learns that an entry is committed only
  with the next message, so with the leader's disk gone the last acknowledged write would vanish. Each commit is therefore
  followed by an empty write. That doubles a commit to two round trips, which batching hides. The alternative was to edit
  etcd's log.
- **Ordering disks.** Raft indexes start again in each new cluster. The head key holds (term, commits), which only grows, and no
  term begins until a majority votes, so an abandoned cluster is at most one unacknowledged write ahead.
- **etcd 3.4.23 accepts an entry of over 10 MiB, and then cannot read its own log** (`wal: max entry size limit exceeded`).
  The wrong guess was that raising `--max-request-bytes` was enough. A 20 MB commit succeeded, and every member then failed to
  start; the test of the prototype's loss found it, since it writes 20 MB to make a member lag. Large commits are now staged in
  4 MB parts, and take effect with one small write.
- **Longer runs of random faults found two more,** both stalls and neither a loss. gRPC swallowed a cancellation, which left a
  joining replica waiting on dead peers. And a member killed between its promotion and hearing of it cannot be started alone
  (`removed all voters`); no write rests on such a disk, so it now counts as empty.
- **Any certificate of the authority opens etcd's client port,** a user's too, and `aetcd` has no TLS. So clients use a Unix
  socket, peers must present a name that only coordinators' certificates have, and replicas admit each other over Towline's
  own connections.
- **Elections do not use etcd leases.** Their least lifetime is about 2 s, and etcd extends them when its own leader changes,
  which is the usual case here. A heartbeat key would tie elections to the slowest fsync. Replicas ask each other ten times a
  second instead; safety rests only on the compare-and-swap.
- **gRPC's time limits are deadlines on Python's wall clock.** When the lab stepped that clock back, every call to the local member
  failed at once. The replica took that for a cluster with no leader, stopped a healthy member, and could not read its own disk out.
  It looked like a fault in re-admission, because another replica crashed in the same second; the clue was that the member stopped
  exactly 30 s after the step. Calls are now limited with asyncio's timers.

## A pair that stops twice

A cold start erases both claims, and the pair was recorded again only once both replicas missed the third. One that has just booted gives a silent
third the whole of `patience_s`, so for 90 s after each restart a second stop needed all three (2 runs of 2). The founder of a pair now records the
pair with the seed, and promoting the partner keeps it. The claim is true from the start, since no term begins with one voter.

## A joiner that outlasted its quorum

The test of a flipped bit in a running member timed out once on a busy machine. The damaged leader stopped and was admitted again as a learner,
just as the third replica was killed. The quorum was gone, so the learner could never catch up. It went on trying for its full 120 s, and the cold start,
which needs every replica to be waiting, could not begin. Nothing was lost, but there was no leader for two minutes.

A joiner now gives up once no replica has led etcd for 5 s. That is safe at any time, since a member that stops never votes again. A shorter limit on
catching up was the other choice, but a large store needs those 120 s. The new test freezes a joiner's etcd and kills the third replica: it timed out
after 90 s before the change, and passes since.
