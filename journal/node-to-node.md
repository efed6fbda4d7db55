# Software and inputs pass from node to node

**Problem.** All nodes of a launch fetched the same chunks from the same hosts. At full size one host of 15 sent over a third of a site's bytes, and half of the nodes
waited 24 s for it. `benchmarks.wide_site launch --nodes 48` took 36 times the time of one card.

## Decisions

These were reasoned out, and only the chosen side was built.

| Question | Options | Chosen, and why |
|---|---|---|
| Who passes to whom? | The gang's tree; or the order in which nodes ask a server | The order. A member has 8 nodes, and 110 members at a site read the same software, so a gang's tree would leave 110 readers. A node is only ever sent to an earlier one, so there is no cycle. |
| For each job, or each chunk? | One parent that fetches whatever is asked of it; or a chain for each chunk | Each chunk. A tile that one rank reads would otherwise pass through every node above it. |
| A tree or a chain? | | A chain of up to 32. In a binary tree half of the nodes send twice, which doubles the time of the few chunks that software has. |
| Whole chunks or pieces? | | Pieces of 64 KB, pushed. A chunk takes 0.4 s on the lab's card, and so would each of 32 hops. Asking for each piece would put a request behind the node's own full card. |
| Which server keeps the chains? | Each node's own first server; or one for the site | One. With eight, each chunk is read eight times from its holder, which alone takes three times the limit. It costs that server a dial and a few calls for each node. |
| Where are chunks kept? | The node's disk; or the proxy's memory | Memory, for two minutes. No job can read it, so the fence needs no new rule, and no disk fills. Unpacked software stays on the disk for the next job, as before. |

A piece is passed on before anybody can check it. Each node hashes the whole chunk before it uses it, and reads the store if that fails.
A node that mounts its store does not take part, and neither do chunks under 64 KB, or a rank's memory.

## Measured

Real processes, with 8 hosts a site and cards of 10 MB/s. The limit is the time of one card for the 27 MB that the site stores. Nodes need a little less than all of that, so a ratio can be under 1.

| `wide_site launch` | Before | After |
|---|---|---|
| 24 nodes on an idle machine, in turn | 29.9, 32.3, 30.1 s | 2.5, 2.4, 2.6 s: 0.9 times the limit |
| 48 nodes, one run at a load of 80 | 36 times the limit | 5.1 s: 1.9 times |

## Limits

- A slow node slows those after it, for up to 30 s a chunk. One that is silent for 2 s is passed over.
- A node keeps at most 512 MB. Forcing that is larger is shared only between nodes that read it at about the same time.
- A node that its neighbours cannot dial costs each of them 2 s, once a minute.
