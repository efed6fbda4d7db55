# Programs of different sizes in one job

I/O servers need several times the memory of a model's ranks. With one size for all, a job of 504 ranks of 2 GB and 8 servers of
30 GB and 4 cores took 64 nodes of 64 cores and 256 GB. It needs 9.

The scheduler counts ranks everywhere: a node holds so many, and sites' counts add up. Three ways to keep that were weighed.

| Option | Outcome |
|---|---|
| Group the ranks into equal bundles | Not built. Every bundle takes the largest's memory, and a good size depends on the node, which differs by site. |
| Count ranks, with a fractional number on a node | Not built. Rounding loses up to a rank at each site, which refuses small jobs that fit exactly. |
| **Count the job in cores, and pack only where slots are chosen** | Chosen. Accounts of slots stay exact, and only memory is kept by node. |

Counts in cores are optimistic where ranks do not divide a node. A test of random jobs on random sites, which grants whatever is asked
for, showed what that costs: 23 of 1,500 jobs were neither placed nor refused. All had to span sites.

- The provisioner asked for enough cores, on nodes into which the ranks did not pack. It now adds nodes until they do.
- The room at each site was measured by packing the whole job there, largest ranks first. Two sites that each hold only large ranks
  then seemed to hold too few together. Spanning now starts from the free slots, and packs across all of them.

With both, none of 4,000 is left waiting. The packer is greedy, with two attempts at spreading, so it may refuse a job that fits only
in one clever way. Such a job's ranks are not regrouped by their traffic.
