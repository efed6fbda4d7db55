# What a planned move waits for

**Problem.** A move of 1 GiB over a 500 MB/s link stands still for 5.6 to 6.2 s, against a target of 4.7. (Six runs of two commits on a
quiet machine; the worst was 8.6 s.) The job's history splits it: 3.8 to 4.2 s until the cut is stored, 0.2 to 0.45 s until it counts, and 1.5 to 1.7 s
to restore.

**Profile** (py-spy on the proxy, 4 ranks of 256 MB, no second site, busy machine). Storing takes 1.7 to 2.4 s, with 2.1 s of CPU in
the proxy and up to 6.8 s in the store server, most of it system time. In the proxy, copying a chunk before it is hashed leads, then
writes to sockets, then sealing. Loading takes 1.2 to 1.7 s, led by reads from sockets, then writes into the ranks, opening and hashing. The steps
before the images are loaded (manifests, files, fabric, output) take 0.05 to 0.17 s together, so running them side by side was not worth it.

| Tried | Result |
|---|---|
| Keep freed 4 MB buffers in malloc (one arena, high trim and mmap thresholds). The guess was that page faults on fresh buffers cost most. | Wrong: storing took 1.9 to 2.6 s against 1.7 to 2.3. |
| Four nodes, so four writers (one run, busy machine) | Stored at 2.8 s, but it counted at 4.6 s as before, and stood still for 5.7 s. So one writer is not the only limit: the copy is as slow. |
| A 125 MB/s link and 0.5 GiB (one run, busy machine) | 7.25 s against a target of 7.37. Where the link is the limit, the target is just met. |

**Second design: read ahead at the next node (kept).** It had seemed to need the next placement before the checkpoint counts. It needs
only a guess: chunks are named by their hashes, so a wrong guess costs some reads inside a site. The coordinator names idle nodes, each old
node tells its heir every digest as it puts the chunk, and the heir reads it through its own store into memory.

Four runs each, alternately, on a quiet machine, after page faults had been taken out of the store's wire:

| | Counts at | Restore | Stands still (target 4.68 s) |
|---|---|---|---|
| Restore after the copy | 3.65 to 3.81 s, once 4.69 | 1.06 to 1.18 s | 4.66, 4.76, 4.91, 5.69 s |
| Read ahead | 3.88 to 4.20 s | 0.52 to 0.56 s | 4.38, 4.52, 4.53, 4.66 s |

The guess was a gain of a second. It is 0.3 s: the restore halves, but the copy ends later, probably because the receiving store now
serves reads while it writes. The first design remains as what happens when there is no heir. Sending chunks straight to the heir as well would
double the bytes on the link, and was not built. What limits the move now is the store: 3.9 s to two sites, where the link needs 2.15.

With the faster store of [store-throughput.md](store-throughput.md), it stood still for 3.30 to 3.65 s on a busy machine.

Letting the ranks run on during the copy would shorten the gap and gain nothing, since that work is done again after the restore.

# Outside programs, forced to span and restarted

| Program | Layout | Restarts | Result |
|---|---|---|---|
| NWChem (Debian), SCF of water | 3 ranks, two sites | 3 | The stock energy to 1e-7. It is bound by latency: an optimisation that takes 1 s on one node had made 2 of 10 energies after 160 s at 4 ms. |
| NetPIPE (Debian), integrity mode | 2 ranks, two sites | 3 | All 36 sizes pass. |
| MITgcm, baroclinic gyre | 4 ranks, two sites | 3 | All 1,510 `.data` and `.meta` files equal the stock run's. |
| mpi4py 4.1.2's suite, one job for each of 64 modules | 3 ranks, two sites | 87 in all; at least 3 in 15 modules, and none in those that end within a second | What passes under stock MPICH passes, except 40 tests of `test_spawn`: `MPI_Comm_spawn` is refused. `test_io` took 269 s against 7 (busy machine), and some cuts were refused while a POSIX AIO thread lived. |

The long NWChem run, with a cut each second, lost one cut in about 145 to the stores' collection: a site that held only a part of an
uncounted cut swept that part. No short test had lived long enough to meet it.

# A leak that only a long life showed

After 40 incarnations a proxy still held the shared pages of 19 of them, and six image buffers. Nothing referred to them but each other, and Python's
full collection is rare in a process that allocates little. The proxy now collects a second after each stop.
