# A finished output that no store has room for is lost with its pilot

Found by a model that ran the known bugs. With every store full, a finished job was paused. Its pilot then reached its wall limit, and the job ran again from the start.

**Open: no fix is possible.** The output lies only on the node, and once the pilot has ended Towline has no claim on any node. So bytes that are to outlast it must by then be on lasting
storage, and the only such storage that a deployment names for data is its stores. If their disks take no writes, nothing can be kept. If their quotas are used up, keeping it breaks the promise
that a server never passes `quota_bytes`, or deletes what has counted. Nothing that counted is lost, and the second run's output is right.

**The attempt.** A server was made to take the retries of an output whatever its quota. Each row is one run in the lab, with an output of 120 MB and a pilot that then ended.

| Stores | As it is | With the attempt |
|---|---|---|
| Quotas of 50 MB | Runs twice | Runs once, but the server holds 121 MB, and the job still waits for a second copy |
| Full disks | Runs twice | Runs twice |

It was not kept. One job could then fill a centre's file system, against which the quota is the only guard.

**A second attempt.** Servers kept the last fifth of each quota for outputs, by refusing other writes beyond that mark. In one run in the lab, with quotas of 100 MB, an input of 92 MB
still got in, and the next small job was then refused, though it is accepted today. So it turned a sound job away without keeping the room, and was not kept.
Whether such a share ever saves an output was not measured. It cannot on a full disk, or for an output that is larger than the share.

Room that can be freed is used. With a site's quota taken by another job's cached inputs, those went, and the output was stored there within 4 s. And the job
[runs three times](roomless-job-uses-more-pilots.md) before it waits for as much room as it has tried to fill.

| Option, judged by reading | Why it is no fix |
|---|---|
| Delete the job's own checkpoint for it | If the output then does not fit either, work that had counted is lost. |
| Write them into the site's home | `init` puts the store there, so it is the same full disk or the same quota. A full home also stops the agent, and a pool's nodes have none. |
| Leave the files on the node | The next pilot gets other nodes, and centres clean them. |
| Hand the files to another pilot | It needs one to run beside this one before the kill, which no queue promises, and holds nodes for as long as the stores are full. |

Two causes of such full stores are fixed: [refused-submit-fills-every-store](refused-submit-fills-every-store.md) and [output-retries-eat-the-freed-room](output-retries-eat-the-freed-room.md).
