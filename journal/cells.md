# Cells: ranks that share a node

## The problem

Until `deaa6be6` each rank was told that it was alone on its node, since a move may part any two. A model that tried real programs found
that this changes answers in silence. ESMF 8.9.1 ran 4 ranks of 1 thread in place of 2 of 2, printed 178.31 for 175.97, and completed. A table
of 256 MiB in a shared window became 8 copies, and the job ran out of memory.

## What a rank sees, and where it is, are two questions

The first plan tied them together: a job gets cells if its program calls `MPI_Comm_split_type`, and its cells are then packed whole. An earlier
build of that design, whose code was not kept, gave ESMF's answer. But a program that groups ranks by host name calls nothing that gives it
away, and still saw each rank alone. Nearly every program asks for its host's name, if only for its log, so that cannot be the sign either.

A name needs no real node. So now **every job sees cells, and only a job that shares something is packed by them.**

| Option | Groups by name | Cost to a job that shares nothing | Sharing that was not foreseen |
|---|---|---|---|
| Each rank alone | Wrong | None | A wrong answer |
| Whole cells for every job | Right | It needs whole nodes, and a node of 128 must be divided for sites of 64, which changes its answer | Right |
| Whole cells by symbols, and alone otherwise | Wrong | Some: HDF5 and others name the split, and seldom use it | Fails by name |
| **Seen by all, and whole on need** | Right | None: the scheduler gets the same event as before | One restart |

Since the size is the same before and after, a job whose cells become whole keeps its checkpoints. The restart happens even if the cell is
on one node by chance. Going on would need the coordinator to have recorded the need before the next cut counts, and the need nearly always
shows in a program's first second. The search for `MPI_Win_allocate_shared` at submission saves that restart. It is also what lets a node
that no site holds be divided, in place of a failure.

Whatever a program may do because it believes in its node must be such a sign, or the new names would bring new wrong answers. `shmget`
with one key would make a segment on each real node, and `localhost` would be another machine. So System V calls and `listen` count,
though neither can be checkpointed. A script's `kill` of a process that cannot be found is mostly for a child that has ended, and at first
gave no sign. But each node has ids of its own, so an id that this node has not given out counts. That also restarts, once, a job that
signals a child which had ended before a move. So does the first change to [a node's own disk](bugs/ranks-share-a-nodes-own-disk-unseen.md).

## Size

A node that the script has asked for stays whole if any site can hold the job so, even if that shuts out other sites: the right answer comes
before room to move. Otherwise the cell is what all sites hold. It divides the node if a divisor is over half of that size, so 128 gives 32 on
nodes of 48, and 127 gives 64 and 63 on nodes of 64.

## Shared windows

The library still takes each rank for a node, which keeps the order of reductions. The prototype laid an ordinary window of the library's over
shared memory. In the earlier build its puts took several times stock's time. It also has two faults, by reading: MPICH grants a lock only
when the target calls MPI, and a rank that spins on a flag never does; and Open MPI's `pt2pt` takes a lock lazily, which protects no plain
store. So all calls on a shared window are now done in its own memory (`native/fabric/mpi/shared_*.c`), once for all three MPIs.

| Real processes, a load of 90 to 130 on 32 cores, ns with a flush | Put of 8 B | Fetch and add |
|---|---|---|
| Every access through the general code for datatypes | 132 to 211 | 222 to 386 |
| With a short way for rows of one predefined type, the last window remembered, and a poll every 256 flushes in place of 64 | 48 to 61 | 80 to 109 |
| Stock MPICH 5; Open MPI 4; Debian's MPICH 4 on UCX | 150; 38; 2,000 | 99; 47; 2,400 |

The three changes of the second row were not timed apart. What is left against Open MPI has not been profiled.

The prototype passed the memory's descriptor through an abstract socket, which no cut could hold. Now the first rank keeps it open, and the
others open it through `/proc` inside a section that no cut enters. So a cut may fall anywhere in `MPI_Win_allocate_shared`.

## Images

The ranks of a cell are described in their order, and each stretch of a shared file goes to the first that maps it. Taking them as they
came would have been simpler, but the owner would change between cuts, and each new owner would store all pages again.

The prototype's ESMF hung at its end after a move, because each rank knew only its own restored process ids, and ESMF wakes its neighbours
with `kill`. A restore now appends the cell's ids to each rank's table, which the C already reads again just before it goes on. ESMF then
gave stock's 700.97222222222217 over 600 steps through three moves between two sites, and ended.

## Names in /dev/shm

The usual pattern has the first rank of *each* node make `/dev/shm/table`, and two cells may be on one real node. A mount namespace for each
cell is not allowed at every site. So in a job with several whole cells the files library adds the cell to the name. We first meant the proxy
to give out such a name only at a clash, but two cells that create at the same moment would both have seen none. A fixed rule has no race.

## What the random programs found

`tests/fabric/programs/cells.c` mixes windows, all kinds of epochs, derived types, signals, named memory and names. It found no fault in
Towline. Its one difference was between the stock launchers: with `alloc_shared_noncontig`, Open MPI 4 reports each part's size rounded up to
pages, and MPICH does not. Towline reports what was asked for.
