# Carrying messages over the site's libfabric

**The problem.** Every figure compared Towline with stock MPI on TCP, where no centre runs an ocean model. Against stock on shared memory, a 40 ms step of ROMS took 1.21 times as long,
and MITgcm 1.32. The halo benchmark could not show it, since it crosses once a step and ROMS 240 times.

**The roofline.** A crossing costs at least the provider's own latency, about 1 µs on `shm` here, against 10 µs for a socket. So 240 crossings cost 0.24 ms, or 0.6% of a 40 ms step.

## Where libfabric runs

A prototype, made before this work, tried four ways.

| Option | Result |
|---|---|
| `dlopen` in the rank | Fails: MPICH has loaded its own libfabric, and a job's older glibc cannot load the site's libraries |
| [One process on each node](alternatives/network-process-a-node/README.md) | 2.1 to 3.2 times stock without a spare core |
| Better TCP, such as io_uring | 26 µs, where a polled socket has 10 |
| **A lower half in each rank** | 1.00 and 1.05. Chosen |

## How the half is kept apart

The prototype found the half's descriptors and mappings by comparing the process before and after. That misses what a provider makes later, and takes another thread's for the half's.
Its calls also met the seccomp filter as if they were the program's.

| Option | Verdict |
|---|---|
| Wrap `mmap`, `open` and the like in the half's executable | By reasoning: misses the loader's calls, and those inside libc |
| A helper thread with a table of descriptors of its own | By reasoning: exact, but two switches for each call, on the rank's own core |
| Patch the `syscall` instructions in copies of the site's loader and libc | By reasoning: no cost, and any kernel. But it needs a decoder at each pilot, and misses other libraries. **The way to take if RHEL 8 matters** |
| **Syscall user dispatch** | The kernel hands over every call of the half, by SIGSYS. Exact, at the price of a signal for each call and of Linux 5.11. Chosen, since RDMA's fast path makes no calls |

So `half_calls.c` has a list of what a provider may do. Threads, signal handlers, `brk` and timers are not on it. Every mapping gets `MADV_DONTFORK` as it is made, which
settles `fork` for all providers and kernels at once. Verbs also makes descriptors inside `write` and `ioctl`; those two answers are rewritten with the hidden numbers.
A crash, `abort` or `exit` in the half returns to its caller as an error, so it is never taken for the program's.

**With an exact record, the half need not be dropped at a cut.** Its mappings are left out of the image, and a restored process unmaps the zeros in their place. The prototype
took 0.4 s to reopen after each checkpoint; this takes none. It also removes a state from the protocol: within an incarnation a stream never goes back to the routers.

## The drain

| Option | Verdict |
|---|---|
| Each rank sends marks and waits for its peers' marks, as in the prototype | A rank cannot know who has begun to send to it, and the wait has no limit |
| Keep each packet until it is confirmed, and send it again after a restore | By reasoning: needs no drain, but one slow receiver holds every slot |
| **The sender asks for a count. Parked ranks poll until all nodes have settled** | It has the shape of the sockets' drain, and uses the lead's barrier. Chosen |

What a rank has received and not read goes to the proxy, and not just into its image. I first meant to replay it from the image. But a rank that is restored and cut again before it
reads anything then has saved bytes from both before and after those packets, in one file.

## Manual progress

A socket's bytes arrive whatever the sender does next. A provider's may wait for the sender's next poll, and `ofi_rxm` accepts a connection only while the receiver polls. So the thread
that serves windows now polls the port too, after 10 ms without an MPI call. It delivers nothing until it holds 2 MB
(`bugs/posted-receives-take-memory-twice.md`).

**A wrong guess.** At first that thread ran until the process ended, to answer peers that were still in `MPI_Finalize`. A program that ends by `pthread_exit` would then never end; I found that by
reading. Now the thread ends with MPI, and the proxy tells a finishing rank that its peer has left.

## Who is to blame

A provider's error proves nothing: a peer's death gives the same, and a network can lose packets in silence. So errors only supply the words. The provider is blamed if a count
stands still for ten looks while both ranks poll and their proxies can talk. The coordinator then avoids it for the whole site. Were it only the two nodes, a broken
fabric would cost a restart for each pair of nodes, and again with each pilot. Pilots that are requested a day later try again.

## Signals

A signal that finds a thread in the half is put off until the thread leaves the transport. Making that wait longer showed a flaw in `put_off`, by reading: of two signals that come
at once, the inner handler runs first, and its mask was the one that was later restored. Programs built with a sanitizer stay on TCP, since their handlers run before Towline's.

## Speed, change by change

On a loaded machine, one run each, on `shm` with libfabric 1.17 unless it says otherwise. [The docs](../docs/performance/networks.md) have the final figures.

| Change | Before | After | Costs |
|---|---|---|---|
| The carrier, for a step like MITgcm's, times stock | 1.61 | 1.06 | 2.5 MB and a thread for each rank, and about 0.02 s of a cut's pause |
| `FI_SHM_DISABLE_CMA`: 16 KB; 4 MB | 12 µs; 3.3 GB/s | 4.4 µs; 6.9 GB/s | It tunes only the stand-in. I had expected the single copy to win |
| Refuse `/proc/kallsyms`, which libfabric reads twice to learn of GPU support: back after a move | 0.50 s | 0.25 s | Nothing, since no GPU memory is sent |
| `FI_OFI_RXM_BUFFER_SIZE=4096`: the half's memory on verbs | 39 MB | 14 MB | A 16 KB packet goes in four parts. What that costs on an adapter is not known |
| Load the two PSM libraries without their constructors: back after a move, on a quiet host | 0.227 s | 0.026 s | 0.8 MB of `/dev/shm` for each incarnation. Nothing is gained where that is mounted `noexec` |

Debian's libfabric links those libraries, and each times the processor for 0.1 s as it loads. I had planned to open the port while the ranks wait for their checkpoint to count, and to introduce the pairs that had links at the cut.
Neither is needed. A first try gained nothing, for two reasons: the half sees another directory as `/dev/shm`, and one constructor is in `libinfinipath`, not in `libpsm_infinipath`.

A cut's pause had seemed to miss its 0.1 s. That was the host's load: unchanged, it is 0.04 s on a quiet one.

## What has been run

| Run | Result |
|---|---|
| `tests.network.campaign`, seed 0, before the changes for speed | 1,000 cuts and 513 moves, with every message right and nothing left. 299 cuts had traffic on `shm`, 286 on `tcp;ofi_rxm`, and the rest only on TCP or one node |
| The same after them, seed 1 | 1,000 cuts and 510 moves, likewise |
| The same with the quick start and reductions in parts, seed 2 | 1,000 cuts and 515 moves, likewise |
| `--heavy`: one-sided calls and random collectives, seeds 0 and 1 | 521 cuts, 331 of them with traffic on a provider, and 230 moves. All printed what they print on one node |
| ROMS's benchmark and MITgcm's gyre, on 2 nodes of 3 ranks, at loads of 50 to 100 | In 12 runs each on `shm` and TCP, they printed the figures of stock's OFI device. One run of stock's UCX device printed others, which I did not look into. The times were too noisy to judge |
| Five campaigns of `tests/promises`, with every site on `shm` | No breach. At first the checker took an incarnation whose measured `network` had changed for a second one of that epoch. A value fixed at placement would please it, but would say `shm` of ranks that had all stayed on TCP |
| The same with libfabric 2.6 from conda-forge, seed 7 | 120 cuts and 59 moves, likewise |
| Verbs on Soft-RoCE | Cuts, a move to TCP and back, and a stale sender, with a soft limit of 64 KB on locked memory. No campaign has run on it |

One run of the benchmark waited ten minutes for ranks that were not there. Its way of binding them looked for their processes, and most likely missed a job of one second. I had ended the lab
before I could see how that job had ended. Ranks now bind themselves, and the same case has passed four times since.

**Not tried:** `cxi`, `efa`, `opx` and `psm3`, and so `FI_MR_ENDPOINT`. One of them may need a system call that is not on the list. It would then fail the proxy's check, which runs in a half too, and the site
would stay on TCP. A node with several adapters uses the first.

## The real models

One run of each at `e283b74`, on an otherwise idle machine of 32 cores. Steps are times those of stock MPICH on shared memory.

| | Stock, ms | On `shm` | On TCP | Printed results |
|---|---|---|---|---|
| ROMS, 2 x 3 | 27.8 | 1.01 | 1.24 | Equal |
| MITgcm, 2 x 3 | 9.9 | 1.01 | 1.78 | Equal |
| ROMS with small tiles, 2 x 3 | 12.6 | 0.96 | 1.56 | See below |
| ROMS, 4 x 6 | 37.4 | 0.99 | 1.51 | See below |
| MITgcm, 4 x 6 | 16.3 | 1.16, against a target of 1.05 | 2.67 | Equal |
| ROMS with small tiles, 4 x 6 | 15.0 | 0.97 | 2.12 | Equal |

In two cases Towline's two runs agreed with each other but not with stock, whose UCX and OFI devices also disagreed with each other. That suggests the order of reductions, but the differing lines were not looked at.
