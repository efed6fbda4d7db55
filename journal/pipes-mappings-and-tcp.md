# Named pipes, writable mappings and TCP within a job

## The problem

A model that tried real programs found three things that Towline refused. ICON's run script logs through a named pipe, and DART's scripts talk
to their ranks through them. `numpy.memmap`, JLD2 and SQLite's log write through mappings. Dask and Redis use TCP within the job, so such a job ran
but could not move. All three are state in one node's kernel, while a move may part any two ranks.

## Named pipes

| Option | Why not |
|---|---|
| A node's own name, like a Unix socket's (the prototype) | Other nodes take the name for absent. Each cut walks the directory, and a pipe of two images is filled twice. |
| Carry the bytes between nodes | A pipe has any number of readers and writers, and `open` waits for the other side. No cluster file system does it. |
| **An inode in the job's tree, whose users must be of one cell** | Chosen. Renames, modes, links and removal needed no new code. |

The first node keeps the slot of each pipe's first user, and each cut saves those. A table of the present users would miss a process that waits in
`open`: the kernel repeats that call after a restore, with no word to Towline. The price is that a pipe which two cells use one after the other fails the job too.

The proxy must not open such a pipe freely. A writer that comes and goes shows every reader a hang-up, so a cut opens it only to read, and a
restore opens last those readers that have yet to see a writer. The wait for a script's filters used to open their input to count its bytes. On a named pipe that
could let a writer's `open` return with no reader behind it, so it now looks for writers in `/proc`.

## Writable mappings

| Option | Why not |
|---|---|
| `ENODEV`, and let the program fall back | `numpy.memmap` and SQLite do not, and a program may swallow the error and skip its output. |
| Count the whole mapping as written at each cut | `numpy.memmap` opens with `r+` by default, so an input that is only read would be stored again at every cut, and get a new time. |
| The kernel's dirty bits | They belong to a process, and are gone once it has unmapped the file or ended. |
| **Digests of 64 KiB blocks** | Chosen. It needs no hook in `munmap`, `exit` or `exec`. A pause reads all of the file's data, which was not timed. |

A digest alone is wrong once another node has had other bytes for a block that later returns to its old content. So a block that was written with a
call, or was sent to another node, counts as changed. Packing old chunks again reads the disk after the ranks go on, so it now passes over such files.

The search for mappings reads `/proc`. By reading, it would miss a process that hides its memory from its own account, or whose first thread has ended. Each was tried once as root, with a cut and a reader on another node, and the file was right. An unprivileged account, and a restart from that cut, were not tried.

We first meant any use on a second node to fail. But a rank that keeps its array mapped while others read the file is common, and asking the holder
before each `read` took ten lines more. A mapping on a second node cannot ask, and so needs whole cells.

## TCP

| Option | Why not |
|---|---|
| Keep the kernel's TCP, and save it | Without `CAP_NET_ADMIN` a send queue can be read only by draining it, and cannot be refilled after a `shutdown`. The port may be taken on the next node. |
| Unix sockets from `socket` on, with a table in the process (the prototype) | No connection could leave the job. The table follows neither `dup` nor `exec`. |
| All bytes through the proxy | One path, but it takes about 1,000 µs a round trip between two proxies, against 30 in the kernel. |
| **Swap the socket at `bind` or `connect`, with its state in its abstract name; proxies only between nodes** | Chosen. |

- **Each end is saved by itself.** A cut first brings every byte to the node of its reader, so no offsets are stored. A restore lets the kernel join two ends if they are on one node.
- **A connection that waits to be accepted** shows its bytes only to whoever accepts it, and cannot be put back. The proxy accepts it, queues a stand-in, and carries it from then on.
  Refusing the cut would have left a server that takes one client at a time without any checkpoint.
- **Unix sockets are not TCP.** They hold 208 KiB by default, where a program may count on megabytes, so the buffer is raised, and the proxy holds the bytes on a node that forbids that. They raise
  SIGPIPE at the first write to a closed peer, where TCP takes it, so that write is taken. The manual lists what still differs.
- **Doors.** Before, a listener could be reached by a static tool or at the node's real address. So the proxy listens there too, and such a connection is an obstacle.
- **A wrong guess: `localhost` need only fall back to the script's host.** `dask-mpi` on two cells, made to advertise `127.0.0.1`, then never ended, though under one machine's launcher that address
  is right. In a job that asks for one node or none, it now reaches each cell.

What it costs: TCP between two nodes of one site used to run at the kernel's speed, with no checkpoints, and now takes [about 1 ms a round trip](../docs/performance/messages.md#tcp-within-a-job).
Each direction waits for one answer at a time, in Python. The next step would be to put these bytes on the ranks' own transport.

## Proof

`tests/pilot/test_sharing_at_random.py` runs a random program of each kind in a script and four ranks, on one node or two at two sites. It kills each incarnation some time after a cut, three times, and compares
every file with `mpiexec`'s. `TOWLINE_TEST_SHARING=N` gives more seeds. It agreed on 14 seeds of pipes, 4 of mappings and 14 of TCP, and on 4 of TCP with buffers so small that every connection went through a proxy.

Through three moves between two emulated sites, these gave the sums of a plain run: Dask's `LocalCluster`, `dask-mpi` on two cells, and four ranks around a Redis server in their script. Dask was changed so that it
probes the loopback address, and no public one, to learn its own. Once each, a stream also outlived three deaths of all gateways, and 1,500 short connections outlived six restarts. ICON, DART and Julia were not run.
