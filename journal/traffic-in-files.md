# Five kinds of file traffic that went through one thread

A node's proxy is one Python thread. It took part in every reread, every lock, every import and every other node's write.
Each change below touches another kind of traffic.

Real processes in the lab, `1f2d0dd5` and `4c4e1ad9` in turn, three runs each. The machine had 32 cores and ran nothing else, but three of these labs ran at once, each on its own cores.
The programs are those of the review that found these cases, and check what they read. Stock has four ranks, on a plain directory in the page cache.

| Traffic | Before | After | Target |
|---|---|---|---|
| Four ranks read a NetCDF variable each again, times stock | 33, 58, 55 | 1.13, 1.34, 1.59 | 1.2, **missed** |
| The same with tiles | 14.7, 13.9, 13.4 | 1.66, 1.74, 1.51 | 1.2, **missed** |
| 48 nodes on 20 cores open one NetCDF-4 file, ms | 193, 196, 186 | 12, 14, 19 | 10, **missed** |
| The same with HDF5's locks turned off | 13, 15, 17 | 13, 17, 15 | |
| 4 nodes write 102,400 rows, times stock | 9.5, 9.9, 9.4 | 2.4, 1.9, 1.7 | 3 |
| 16 nodes write 204,800 | 16, 26, 16 | 2.4, 2.6, 2.3 | 3 |
| One rank reads those back, s | 6.6, 6.7, 7.2 | 2.0, 2.5, 2.2 | Stock takes 0.16 |
| All 16 proxies over that job, core-s | 170, 178, 197 | 51, 56, 56 | |
| Four ranks import a scientific stack, s | 9.0, 8.8, 8.3 | 7.2, 6.5, 8.0 | 1.5 times stock's 1.0 to 1.3, **missed** |
| 16 ranks on 6 cores | 19.3, 19.4, 20.8 | 8.6, 8.6, 9.0 | |
| The proxy's event loop for each further rank, s | 0.80, 0.80, 0.94 | 0.03, 0.08, 0.02 | |

## Reading again

A stale file's entry had room for one range that is here. Each read outside it asked the proxy, and moved the range away from the other ranks.

| Option | Verdict |
|---|---|
| A bitmap for each file | Files have any size, and there may be two million. It needs an allocator in shared memory, and must be cleared at each change. |
| Each process remembers what it was told | Every rank of a node asks once for each place, and the table would be in its images. |
| **One hashed table of 4 MiB stretches, each tagged with the file's version** | A new version voids all of a file's stretches at no cost. A clash only costs a question. |

The table lies behind the second part of the file table, since restored processes find that part by the size of the first.
A second read asks nobody, but it still costs an `fstat` to find its file, and an `lseek` if it gives no offset.
A node still fetches whole chunks of 4 MiB, which it must hash. So the first pass takes 10 to 35 times stock, and 80 nodes that read tiles still move 80 times the file.

## Shared locks

Only one node at a time could take locks on a file, even shared ones, and each probe was answered by all. HDF5 takes a shared lock at every open.

The first plan gave all nodes the right from the start. But a restore takes its locks again without asking, and a job on one node never tells
its proxy of them, so a cut would have had to list them. Now the first node that wants the right asks for all. The hub drops the
others' requests meanwhile, the answers are summed up along the tree, and any probe for another kind of lock ends the right. Nothing is stored.

- A refusal may rest on a lock that ended before the request, so it is followed by an ordinary probe.
- A proxy tries a lock to see whether one is held. That was safe while no process could lock meanwhile. It now holds the entry's lock, or HDF5's
  `LOCK_NB` could meet the trial.
- The first lock on a file that the node has just made asks only the hub, which knows whether anybody else has asked. Two nodes can make one file at once, so the maker cannot decide alone.

## Rows of one file

Each write was a change that every node put into two lists of Python tuples, at 15 µs a node.

| Option | Verdict |
|---|---|
| A record for a strided run | A tile's stride changes at each level, and an unstructured mesh has none. |
| Only the writer keeps its extents | It alone would make a proxy's work flat, but a cut's record and its check between nodes would change. Not built. |
| **A node's writes travel as one array, and are put off until somebody asks** | Any order of rows will do. They are then merged with numpy, 65,536 at most, so that the lease is renewed in time. |

Rows that overlap this node's unconfirmed writes take the old path. A node has at most two batches of rows under way, since a batch costs each
node the same however many it has.

| Eight nodes in one process, 102,400 rows of 512 bytes, core-s, one run each on a busy machine | Writing | One node reads it | A cut |
|---|---|---|---|
| Before | 11.7 | 2.6 | 4.8 |
| Rows in bulk | 0.84 | 3.3 | 5.6 |
| A cut opens the file once for 256 rows, and a fetch searches once for 1,024 | 0.79 | 2.65 | 3.25 |
| One fetch takes 2 MiB from all its writers | 0.79 | 1.9 | 3.5 |

**What stands in the way.** Each node still pays about 0.6 µs for every row of the job, and 3 µs at each cut, where it lists them all. A row that is read back
still costs 20 µs, of which its writer's proxy spends about half. We had hoped for 5 from the last change.

### Through NetCDF-4 and MPI-IO

The same 210 MB in rows of 1 KB or less, one rank a node. The first two lines are six runs on idle cores. The others are one run each on a busy machine.

| Independent writes | Writing, s | Times stock | Reading back, s |
|---|---|---|---|
| NetCDF-4 under Open MPI, 4 nodes | 1.0 to 1.2 | 1.5 to 1.7 | 1.4 to 1.8, about 19 times stock |
| MPI-IO under MPICH, 4 nodes | 1.5 to 1.6 | 6.4 to 7.6, **missed** | 0.4 to 0.5 |
| The same with `romio_ds_write=disable` | 1.0, against 2.3 | 3.4 | 1.7 |
| MPI-IO under MPICH, 16 nodes | 16 | 54, **missed** | 0.8 |
| The same with that hint | 2.7 | 9 | 3.9 |

ROMIO locks, reads and rewrites whole stretches, so the nodes pass the file round. The hint turns that into rows. No safe way was found to make it the default:

| Option | Why not |
|---|---|
| Always | A view or a buffer with pieces of a few bytes would take a system call for each, also on one node. |
| Each rank decides by its own view | A rank that rewrites a stretch would undo the rows that another writes there with no lock. |
| The ranks vote in `MPI_File_set_view` | The buffer's type is not yet known, and HDF5 would pay a reduction twice for each write. |
| Each write decides, under a shared lock | It would be right. But it must reach into ROMIO's private structures, and its unlock would end the program's own locks on that file. |

## Imports

Ranks run in step, so all missed the answer that was about to be kept: four ranks asked 12,577 questions about paths. Sharing the work alone would
still cost a request for each. So those that repeat a question get the answer a little late, by a millisecond for each rank of the node and at most 20. The
first is then ahead, and the others find the next answers without asking. With 16 ranks, 3,816 questions are worked out.

**What stands in the way.** The first rank still asks about each path, and once more for each file's inode number, and 3,800 files are written one by one. Each `dlopen` costs every rank a question.
Answering from the bundle's index in the rank needs the view's rules on links and on what stayed behind in C, and was not built.

## A line of log, and a status file

A node sent its log's lines once a second, and every node applied them. Worse, applying any batch drained a node's own log and sent that too. So if rank 0
changed a file in each step, all nodes sent in each step. Above eight nodes, such writes now go at eight batches a second for the whole job, or at least every 20 s.
When the owner looks with `ls` or `cat`, the first node asks all for theirs, and waits up to a second.
This was counted and not timed: over nine steps in which another node made a file, a node sent nine batches before, and fewer than five now.

A renamed status file still makes the next message wait for the receiver's proxy. Waiting at the next file call instead was weighed, and not built. A rank that
passes a message on, as in any reduction, would have to pass on every stamp that it has not waited for, and a stamp has room for one node. Signals, shared memory
and printed lines would need the same care.

On three nodes with no spare core, that rename adds 4.6 to 5.1 ms to a step of 10 ms, and a line of log from each node adds at most 0.3. We guessed that a woken proxy waits out a spinning rank's time slice, and gave it
a slice of 0.3 ms by `sched_setattr`, which lets it take the core at once. The step then lost 6.2, 6.0 and 4.6 ms, so the guess was wrong or incomplete, and the call was dropped.
