# Making the working directory behave as a local one

Small programs written from public bug reports gave wrong results: a lock file stopped excluding, a script picked the older restart, a
mapping showed old bytes, and two nodes writing alternate rows never finished. Figures are from real processes on a busy machine.

## Times and link counts

The disk's own times cannot be shown: fetching content moves them, and no call sets a change time or birth time after a move. So all
four live on the board. The entry was full at 128 bytes, and restored processes run the released library, which has that layout
compiled in. The new fields are a second table behind the part that it maps. Each row names its file's id, so a row that old code did
not reset is recognised, and it remembers the entry's `mtime_ns`, so a write by old code, or by the fast path for runs of writes,
shows without touching the row.

| How nodes agree on a mode or a time | Verdict |
|---|---|
| The hub's order, with own unconfirmed changes on top, as for content | Every create would add a pending change to its directory. A directory's time could also end before its newest child's. |
| **The change made later wins, by a clock that never runs behind a change the node has heard of** | Order of arrival does not matter. It also makes "newest" right between sites whose clocks differ. Costs three integers a file. |

A `chmod` used to carry the file's mtime too, so it could undo another node's `utime`. A change now carries only what it set.

| Access times moved by reads | Verdict |
|---|---|
| Never, as under `noatime` | `ls -tu` worked on one node before, and would stop. |
| A change like any other | The first read of each file would delay the reader's next message by a trip to the hub. |
| **Local to the node, and gathered at a cut** | Free, and what NFS and Lustre give. Other nodes do not see it until a move. |

## Interleaved writes

Each foreign write replayed all unconfirmed local ones. They are now indexed by range, lazily, so a file with one writer pays nothing.
20,000 rows a rank: not done in 45 s before, 0.63 s now, 0.12 s under `mpiexec`.

The first guess was that this was the only quadratic step. Reading the code for relatives found four more, all on reading back or
cutting such a file: inserting into a flat list of spans, listing all missing spans at each wake-up, widening a fetch to its chunk once
for each piece, and listing all spans to take the first while setting bytes aside.

## Mappings

A writer refused to serve bytes that a third node had since changed, so the mapping kept bytes from before both writes.

| Option | Verdict |
|---|---|
| Hold back messages until the file is whole | Starves while the file keeps changing. |
| Send a mapped file's bytes with the log | Exact, but every node would get every write, and the log holds 8 MiB. |
| **Serve the disk's bytes anyway, marked as superseded** | They are never older than the write. A mapping shows them; `read` still waits. |

Names that follow such a write in a batch now wait for the content. A first version looped for ever when a library was renamed while
being rewritten: the name waited for content that only a later change could make current. A name waits for one round.

Newer bytes have a price: a flag that is polled through a mapping could show before the file that it tells of. A test with three nodes found that at once.

| Option | Verdict |
|---|---|
| A writer waits for its earlier changes before each write to a file that is mapped anywhere | Exact, but a file that was mapped once would take a round trip for every write. Not built. |
| **The reader's file calls and messages wait until the writer's changes up to the fetch are applied** | No cost to writers. Two reads through mappings, with no call between them, can still be out of order. |

## What the loader reads

Bringing every ELF file to every node would have copied each executable a job builds to all nodes, and inputs cannot be recognised
without fetching them. `LD_AUDIT` slows every lazily bound call before glibc 2.35. The proxy already resolves each `dlopen` and `exec`
to bring installed software, so it asks for the job's files there too. Names with `.so` are still brought unasked, for restored
processes of the first release.

## Raw reads on old kernels

| Option | Verdict |
|---|---|
| No placeholders on such kernels | Right, but RHEL 8 nodes would each need the whole directory, and every write. |
| Kill or trap raw reads | Filters are inherited, so static and Go tools that only read would die. |
| A lease on each placeholder | A descriptor for each file, and no help once libc has opened it. |
| **Make the access time exact evidence** | The library reads a file with missing content under `O_NOATIME`, so any movement is a raw read. |

The first option remains for disks without access times.

## History files under `--checkpoint files`

Failing the job was the safer-looking choice, but it would come at the first restart, hours in, and MITgcm rewrites its `STDOUT` files at
every start. Keeping the old version costs no copy. The rule errs towards keeping: a needless copy is clutter, a missing one is loss.
Its chunks must be named by every cut from the restart on, since a file that is overwritten slowly counts as wiped out only later.

## What the random programs found

With file modes obeyed and locked-out directories turned on, 2 of the first 13 seeds broke off with `FileExistsError`. Under the shared
token a file's id is a hash of its directory and name, and the directory's id was mixed in by XOR just before the first byte was added. So
`b` in directory 1 and `a` in directory 2 were one file. Inputs are numbered in order, so sibling input directories had the same fault.
Reading the token protocol did not find it; printing the last 25 changes did at once. Jobs of the first release
must keep the old hash, since their processes have it, so there the proxy notices a clash and restarts.
