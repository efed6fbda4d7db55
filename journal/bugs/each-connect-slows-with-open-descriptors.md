# A process opens 2,000 connections to its job's own server, and that takes a hundred times as long as 200, and 300 times as long as under the kernel's TCP

**Open.** `tests/known_issues/cases/each-connect-slows-with-open-descriptors/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: broken promise
Rank: 3
Promise: docs/tcp.md: "`connect` gives its result at once". docs/performance/messages.md: "The target is 1.5 times stock", and it is said to be missed only between nodes.
Trigger: A process that holds many descriptors, of any kind, makes connections within its job. No fault is needed.
Expected: A `connect` costs the same however many descriptors are open.
Got: 200 connections take 0.15 s of the processor and 2,000 take 16 to 20 s, where the kernel takes 0.1 s. With 4,000 descriptors open, each further `connect` takes about 20 ms, during which an event loop stands still.
Cause: native/fabric/tcp/swap.c:68, `swap_socket`, reads the link of every descriptor in /proc, and calls `fstat` on every socket, to find copies of the one that it replaces. It also reads the whole of each epoll's fdinfo. `bind` does the same. Seen by timing, and read.
Repeats: 4 of 4, two of them with an MPI program in C
Control: With TOWLINE_REAL_TCP=1, 2,000 connections take 0.1 s.
Fix: Search only for a socket that has been duplicated or added to an epoll since it was made, which the library can note in `dup`, `fcntl` and `epoll_ctl`. Keep the search for a socket that was inherited or received. `Relay.half_of` has a like search at each cut, over all halves for each end.
Found by: a model testing the product's guards and limits
