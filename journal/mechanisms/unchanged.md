# What a checkpoint refuses and changes

## Refused at a checkpoint

Trial checkpoints find these, the first after 10 s and the last after four minutes. An obstacle in the table's first row fails the job at
once. A device, a sandbox or a kernel feature in a rank's first process or its MPI program fails it after 2 s. Any other obstacle may be
temporary, so the program runs on, and the trial fails the job once the obstacle has stayed for a minute. Each can also be avoided with
`--checkpoint files`, if you [split the run into legs](../../docs/legs.md) that each fit a pilot.

| A process of the job | Remedy |
|---|---|
| has a System V message queue, semaphore set or shared memory segment, or a POSIX message queue | Use pipes, files or MPI. |
| holds a network socket other than for [TCP within the job](../pipes-mappings-and-tcp.md), one to a process outside its rank, or a datagram socket that is not half of a pair. Connections to SSSD, nscd and syslog are fine. | Communicate through MPI or files. |
| holds a device, such as a GPU or an InfiniBand adapter, a terminal, an inotify watch on anything but a job's file that it has open or that file's folder, a pipe in packet mode, a descriptor with `O_ASYNC`, or a pidfd of a process outside its rank | Run without it. |
| listens on a Unix socket outside the working directory and `$TMPDIR` | Use a short path below `$TMPDIR`. |
| has a namespace, a root directory or a seccomp filter of its own, or is traced by another | Run without the container, sandbox or debugger. |
| has memory with a protection key, with `userfaultfd`, or with a kernel flag that Towline does not know | Run without it. |
| shares memory with another rank, or through a named file outside `/dev/shm` | Use MPI's windows. |
| is statically linked, setuid or written in Go, and lives for more than 2 s. Shorter ones only put the checkpoint off | Link it dynamically. |
| catches SIGTERM without `sigaction` or `signal`, and has loaded Towline's library | Use one of those. |
| has a timer on another process's processor time | Run without the profiler. |
| has a descriptor or an empty datagram waiting in a socket | Let the receiver take it. |
| uses AMX registers | Turn them off in its libraries. |
| stops half-way through listing a large directory outside the job's, or has removed its current one | Read the listing at once. |
| is one of more than 1,023 in its rank | Start fewer at once. |

An obstacle that first appears later, or in a `--before` or `--after` step, only holds up checkpoints while it lasts, and
`towline status` names it. It fails the job only once the job has been restarted twice from the same checkpoint, or, in a step, once it has
stayed for most of the longest pilot that the job can get. Catching SIGTERM without
`sigaction` or `signal` fails the job at any time.

## What a program can notice

| After a move | |
|---|---|
| Host name | Is always `rank-N`: see [messages.md](messages.md#host-names). |
| The account's name, core numbers and `/sys` | Are the new node's. A thread that is bound to a core that is not the rank's gets all of the rank's. |
| User and group ids | Stay the same. |
| Process and thread ids | Stay the same, for libc, `/proc` and `ps`, and name a process only within its rank. A thread's file in `/proc` that was opened before the first move reads as empty. |
| Wall-clock time | Has jumped. Monotonic clocks, `MPI_Wtime`, timers and all counts of processor time go on from the checkpoint, and a new child has its rank's clocks. So do the uptime and a process's times in `/proc`. `rdtsc` is the new node's. |
| Resource limits | Stay the same, up to the new node's hard limits; a node that cannot give the stack refuses the restore. Those on memory, processes and processor time are the new allocation's unless the submitter or the program set them. |
| Random bytes from the kernel, and anything else from outside | Are drawn again for the stretch that is repeated. |
| A command or library that does not [travel with the job](software.md) | Is the new site's. |
| An open input of more than 1 GiB outside the working directory | Must be at the same path with the same bytes. The job's history names it at the first checkpoint, and the job keeps off a site that turns out to lack it. Each node reads all of it at its first checkpoint, and so does a restore that finds another copy. |
| A robust mutex that processes share | Is not freed if a process that predates the move is killed while holding it, or is ended by another of its threads. |
| epoll | May report an edge or a hang-up once more. It loses none. |

| Always | |
|---|---|
| Signals | `SIGRTMAX` is 57. |
| Absent system calls | `signalfd`, `io_uring`, keyrings, Landlock, protection keys and calls newer than Linux 6.17 fail with `ENOSYS`, as on an older kernel. |
| Waits | A checkpoint never ends one early. It can lengthen one by its pause, and by up to its own length if it is a timed wait written in assembly, or a socket's time limit met through stdio. |
| Socket pairs | After a checkpoint `getsockname` gives each end a name of the kernel's choosing. |
| Process ids | No two processes of a job have the same, on up to 255 nodes. So beyond the first node they are not the kernel's. From Linux 5.8, `ptrace` and [an allowed raw system call](files.md#static-programs-go-programs-and-raw-system-calls) take either; where the node forbids `ptrace`, the job's id there fails the job. They have at most seven digits until a move, or until the nodes have made some 5 million processes. |
| `ulimit -c`, `-n` and `-v` | Read as they were set. In fact no core file is written, 1,024 files may be open, and Towline's own mappings come on top. |
| Descriptors | 800 and some from 900 up are Towline's. |
| The loader | A job's programs may start as arguments of `ld.so`. Their command line, name and `/proc/PID/exe` are their own, but `/proc/PID/maps` shows the node's copies. |
| Binding | `LD_BIND_NOW` is set, so a library with a missing symbol fails when it loads. |
| Results | Are the same under every placement and restart, since the job brings the submitter's glibc, commands and Python. They may differ from `mpiexec`'s in the order of a floating-point reduction, or where the job's processor baseline selects other instructions. |

## Programs that were tried

Each ran as real processes on one machine, and all but the last were forced to span two emulated sites. The first two are in `tests/end_to_end/test_outside_programs.py`.

| Program | Ranks | Restarts | Against stock `mpiexec` |
|---|---|---|---|
| NWChem, the SCF energy of water | 3 | 3 | The same to 1e-7 |
| NetPIPE's integrity check | 2 | 3 | All 36 sizes pass |
| MITgcm's `tutorial_baroclinic_gyre` | 4 | 3 | All 1,510 `.data` and `.meta` files are identical |
| mpi4py 4.1.2's test suite, as one job | 3 | 355 | Each of the 2,127 tests has the same result. `testGetFortranInfo` fails under both |
| Its 121 tests of `mpi4py.futures`, on one node | 1 | 20 | All pass |

The suite's `testJoin` opens a TCP socket between two ranks. It passed because the sites of that run shared a network; with real sites, both ranks must be at the same one.
