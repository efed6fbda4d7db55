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

The price: after two replicas have stopped, all three must be present. A cold start takes about 2 s, and a rejoin about 1 s.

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
