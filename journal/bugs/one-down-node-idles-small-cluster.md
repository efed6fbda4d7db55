# One node of a small cluster is out for repair, and jobs of one node each wait without end beside the idle ones

**Open.** `tests/known_issues/cases/one-down-node-idles-small-cluster/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: hang
Rank: 2
Promise: docs/promises.md, "Killing, freezing, cutting off or wiping any one node may cost time", and docs/sites.md, "One that is too wide or too narrow is replaced by others".
Trigger: A real Slurm has three nodes, and the sizes are those that `towline init` writes. The site has max_pilots = 1, as for a centre that allows few jobs to a user. One node is drained. Three members of one node each are submitted.
Expected: They run on the two idle nodes.
Got: Towline asks for one pilot of all three nodes, which Slurm keeps pending with "Nodes required for job are DOWN, DRAINED or reserved". Nothing ran in 150 s, and by reading nothing will until the node is repaired. `why` keeps saying "It should start in about 15 s", and `sites` shows no problem. Only `pilots` has Slurm's words.
Cause: src/towline/scheduler/sizing.py:51 joins gangs into one pilot when max_pilots is small. src/towline/site/providers/slurm.py:225 does not count that reason among those that need mending, so the pilot is never made narrower. The wait was seen, and the rest was read.
Repeats: 2 of 2, and once more with the node down
Control: With no node drained, all three complete. They also do with the default max_pilots, since each then gets a pilot of its own.
Fix: When a pilot of several gangs has that reason, or ReqNodeNotAvail, count the partition's usable nodes with sinfo, and ask for no more than those for a while. The trap is that Slurm gives the same words to a pilot that only waits behind a partition of higher priority, so the reason alone proves nothing. A lost node leads here too: in three runs, the successor of a pilot that had lost one asked for the full width while that node was still down, and stayed pending.
Found by: a model testing public reports and outside services
