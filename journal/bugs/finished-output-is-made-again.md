# A finished output that no store has room for is lost with its pilot

Found by a model that ran the known bugs. With every store full, a finished job was paused. Its pilot then reached its wall limit, and the job ran again from the start.

Open. From reading, no fix is possible within the other promises, and none was tried. The output lies only on the node, whose disk goes with the pilot, and the only
other places are the stores, which are full. Writing there all the same would break the quota, and cannot work on a full disk. Nothing that counted is lost, and the second run's output is right.

| Option, judged by reading | Why it is no fix |
|---|---|
| Keep a share of each quota for outputs | An output may be larger than any share, a full disk has none, and jobs that fit today would no longer. |
| Delete the job's own checkpoint for it | If the output then does not fit either, work that had counted is lost. |
| Leave the files on the node | The next pilot gets other nodes, and centres clean them. |
| Hand the files to another pilot | It needs one to run beside this one before the kill, which no queue promises, and holds nodes for as long as the stores are full. |

Two causes of such full stores are fixed: [refused-submit-fills-every-store](refused-submit-fills-every-store.md) and [output-retries-eat-the-freed-room](output-retries-eat-the-freed-room.md).
