# One library search for all of a node's ranks

**Problem.** With 64 Open MPI ranks a node, `benchmarks.wide_gang --mpi openmpi --ranks 256` made its first step after 12.6 s, against 1.3 s with MPICH. Each proxy used 10.9 core-s by then. A profile showed
`Search.find`: Open MPI opens dozens of components, and the proxy worked out each one's libraries again for each rank.

| Tried, on a loaded machine | The proxy's core-s until the first step |
|---|---|
| Before | 10.9 |
| Share an answer if the program, the caller and all libraries lie outside the job's directory | 10.9. The program lies in the job's directory, as most do. |
| Read the program's and the caller's ELF headers at each call, and make them part of the question | 2.8 |

An answer is shared only if its search tried no path that the job can change (`Search.can_change`), and for `dlopen` only if the library came with the job. Ranks that ask while the first search is under way wait for it.
So a program with `$ORIGIN` in its run path, in the job's directory, still costs a search for each rank. Each `dlopen` still costs one question, since the answers that processes read from `answers/` by themselves have no key for a file's headers.
