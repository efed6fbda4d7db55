# A store server that answers, but whose disk is hung

With each sync of one server taking four minutes, a cut waited for it until the pilot was killed, though five other servers were well. The server kept saying "still working", so no
time-out ran, and cuts never left a server that was merely slow. The probe of its usage hung too, so `sites` blamed a busy disk.

## Who can tell

| Option | Why not, or why |
|---|---|
| A time limit on each request | A request may wait minutes for its turn in a storm, or for a paced link. |
| The server refuses requests once it has stalled | Simple, and it covers every caller. But one long commit would then fail mirrors, collections and cuts that have nowhere else to go. |
| The server sends a notice on each waiting connection | It needs no probes, but a caller that is blocked in `send` reads only empty frames. |
| **Each reply says for how long the disk has been hung, and a waiting caller asks now and then** | Chosen. It asks after 0.5 s and 2.25 s, and then ever less often, up to every 5 s. |

A disk is hung when a commit, or a trial write to a bucket, has been under way for 2 s with no other write ending, and for four times as long as any of the last three commits. So a disk that is always
slow is called hung during its first slow commit, and not after it. A person is told only after 5 s.

## What the caller does

It cannot know that the verdict is right, so a cut's write is never given up. The same chunks go to another server too, or to another site, and the first answer is taken. A wrong verdict then costs a few
messages, at best over a link that they had to cross anyway, and the next answer sends writes home again. The sites that took a part are named among the cut's sources: otherwise a collection there could take the part for a cache.

Only a whole copy to a site is given up, because the coordinator chooses sites. That happens at once if a job waits and a third site exists, and otherwise after a lease, since a wrong verdict costs a second transfer of the whole state.

A hung server reads no further `Put`, because a write outlives its caller, and each abandoned one would stay in memory.

## Numbers

One job of 4 ranks with a checkpoint every 10 s. The disk hangs, and 40 s later its pilot gets a notice. One run each, on a loaded machine.

| Servers at the site | Notice | Still, at `eda2cb8` | Redone | Still, now | Redone |
|---|---|---|---|---|---|
| 2 | 60 s | 60.4 s | 43.5 s | 2.4 s | 0 |
| 1 | 120 s | 120.8 s | 43.6 s | 2.5 and 2.6 s | 0 |

`benchmarks/hung_store.py` times the cut that meets the hang first, three times each: 4.4 to 5.5 s with one server, and 2.7, 5.4 and 2.7 s with two, where a node may have picked the other.
With no fault the command took 1.8 to 2.5 s.

The campaign `disks` was run once (seed 9700, two labs of 30 faults) with its deck changed by hand, so that 26 of the faults were hangs of 4 to 15 s. The checker reported nothing, in 50 jobs and 96 checkpoints read from disk.

A wrong guess: that giving up on a hung server after 20 s would suit every request of the coordinator. It also beat the answer to the probe, and `sites` then said "out of reach".

## A node's own calls

A node reads and writes packs on the shared file system itself, where no server can speak for it. It now gives a call up once none of its calls there has ended for 3 s (a read) or 10 s (a write), and uses the servers until that call returns.
A limit on each call would have failed cuts in every storm, when single writes take long but others still end. A write that is given up fails its cut: the memory of the chunks before it has been reused, and they cannot be read back.
The pack is never handed over, since the late write may read memory that holds something else by then.

## What the simulation found

The lab's `disk_hung` stops only syncs. The simulation's fault stops all that a server gives to a thread, and with it a cut waited for ever. The probe by which callers learn of a hang was an empty read, which also went to a thread.
It is now answered at once. The simulation's wire had also left out how long a server has been hung.

## Left

- Reads that hang were dealt with [later](hung-reads-and-site-files.md).
- A file system that blocks `stat` freezes the server, which is then silent, and costs a cut half a lease.
