# Reads, datasets and destinations that hang

Seven bugs had one cause: a file system that hung passed for one that worked, and one that failed for an empty one. The rule is now that each call gives
a result, a sure absence, or "out of reach" within a lease. The options below were reasoned out, and only the chosen ones were built.

## A store's reads

| Option | Why not, or why |
|---|---|
| A limit on each request | A request may wait long in a queue. A read is timed only from its start in its thread. |
| Hung while no read has ended, as for writes | One data server of Lustre hangs some files, while others are read. |
| Hung for as long as any read is outstanding | One file on tape, which the scrub meets, would stop all counting in a deployment of two sites. |
| A second thread for each read, which the first waits for with a limit | It costs every read and every `stat` a change of threads. |
| **Hung after 2 s, and that file unreadable after a lease** | Chosen. |

Callers already left a hung server, so they needed little change. The limit of a lease serves those with nowhere else to go. The file then fails its reads at once, so
the code for disks that fail takes over: no row is dropped, and a whole copy may replace it. The server then writes a new file and reads it back. If that works, it is no longer hung.

Reads have threads of their own, so hung ones stop no write and no look at the index. After 128 hung reads it makes no more, and stays hung.

**Cost.** A sound disk that takes over a lease for one read of 4 MB fails that request. One whose read takes over 2 s, and four times as long as any other of late, is avoided meanwhile.

## Datasets and destinations

A thread cannot be cancelled, and may rename a file hours later. So raising an error in the work that made the call would be wrong: it would close descriptors that the thread
uses, and let the job's next round begin. The work waits, and only its callers are told. A wrong verdict thus costs a message, and no file is begun again.

What is timed is the gap between two system calls, so hashing terabytes is no hang. The key is one dataset or one job's delivery, and not the root, which may be `/`.
After 5 s a place gives back the turns that it shares with others. Waiting a lease for that would hold a sound job for six minutes behind 300 members.

## A purge looks like a missing mount

[The first design](datasets.md) accepted a site with no folder, since a purge is ordinary. But an unmounted file system gives a missing or an empty folder too, and a job then completed on 3 years of 10.
Such a site is now out of reach. The price is that a wholly purged site must be taken out of the entry, unless two others agree. A purge of some files is accepted as before.
