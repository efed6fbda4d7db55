# One broken node kept a job from three idle, sound ones

**How it showed.** With `node_path` read-only on the first of four Slurm nodes, each pilot died there at once, and the node was again Slurm's first choice. After five pilots in three minutes the job
was still queued. A pilot of two nodes held both for six minutes, while its sound proxy waited for the other.

**Cause.** Nothing noted where a pilot had failed.

**Fix.** For a pilot's first five minutes, the provider looks in its output for the line in which `srun` names the nodes of failed tasks. It reports the pilot as lost, and passes those nodes to `--exclude` for ten minutes,
and twice as long after each further failure. The case now completes with its second pilot.

If the fault is not the nodes', such as a wrong `python`, every node is excluded in turn. Slurm then refuses the request, and it is sent again without the exclusions. So they never keep a site from working once it is mended.

| Option that lost, by reasoning | Why |
|---|---|
| The proxy tells the agent | It may not get that far, as when the node lacks the file system with Python. |
| Exclude all nodes of a failed pilot | One sick node would take a hundred sound ones with it. |
| `srun --kill-on-bad-exit` | It ends the pilot sooner, but would also kill proxies that are saving their jobs when another fails. |

**Left.** PBS has no plain way to exclude a node. A `setup` line that fails on one node names none.

**Since.** The provider only names the nodes, and the coordinator stores them, so a new agent forgets nothing. A proxy whose disk is full or read-only now joins and says so. See [sick-nodes.md](../sick-nodes.md).

**Test.** `tests/site/test_bad_nodes.py`.
