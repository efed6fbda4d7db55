# Ranks of one cell share a file on a node's own disk, and are not kept on one node

**Open.** `tests/known_issues/test_nodes.py` shows it.

Kind: wrong answer
Rank: 3
Area: Files
Promise: `docs/cells.md`, the ranks of a cell take themselves to be on one node
Trigger: `TOWLINE_WRITABLE` names a folder on each node's own disk. The first rank of each host name writes a file there, and the others read it.
Expected: The job's cells become whole, as they do for a name in `/dev/shm`.
Got: Ranks of that cell on another node do not find the file. The test has one disk, so it shows only that the cells stay divided.
Cause: Whatever happens below a named folder is neither judged nor compared.
Repeats: every time
Control: With `--ranks-per-cell`, or with `/dev/shm`, the ranks stay together.
Avoid: Give `--ranks-per-cell`.
Made by: the cells. Before them each rank had a host name of its own, and so wrote the file itself.
Found by: the model that built the cells

These were weighed, and not built.

| Option | Why not |
|---|---|
| Whole cells for any job that names a folder | Most name a cache or a log on a shared file system. They would lose the sites that cannot hold their nodes, or be divided, which changes their answers. |
| Whole cells at the first write to a named folder on a local disk | The file would still be lost at the next move, as the option's terms say. A job with only a cache there would restart, and fail if no site holds its nodes. |
| An owner for each name, as in `/dev/shm` | It is exact, but each look below the folder would ask all nodes. |
