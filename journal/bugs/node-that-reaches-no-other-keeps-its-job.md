# One node of a job can no longer reach the other nodes, and the job is placed on that node again for ever, while sound nodes stand idle

**Open.** `tests/known_issues/cases/node-that-reaches-no-other-keeps-its-job/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: hang
Rank: 2
Promise: docs/promises.md, "Killing, freezing, cutting off or wiping any one node may cost time", and docs/sick-nodes.md, "A node that answers but cannot do its work is named in `towline sites`", "gets no new job", and "A job that runs again prefers other nodes."
Trigger: A job of four ranks runs on a pilot of six nodes. One of its nodes loses its way to the other compute nodes, as with a bad port of the fast network. It still reaches its agent and its stores.
Expected: The job restarts on the other nodes, at the latest after a few tries, and the node is named as sick.
Got: Every incarnation gets the same four nodes, stands still for `patience_s`, and is stopped. Each stop names the same node as "out of reach". `sites` shows nothing wrong, and the two spare nodes are never tried. It was watched for seven incarnations. The wider a job, the likelier it is to hold such a node.
Cause: coordinator/state/records.py:319. `blamed_place` knows only a `NodeFault` or a failure, and incarnations.py:308 stops the job as disturbed, so the node that the stall names gets no strike. scheduler/event_handlers.py (`_broke`) marks all nodes of a failed start alike. Where the others are too few for the whole job, fit.py (`_best_offers_at`) forgets the marks, and takes the same nodes in the same order. Seen.
Repeats: 3 of 3
Control: A node that the job does not use is cut off, and the job completes.
Fix: Count a stall against the nodes that it names, if their agent still hears them, and have the job avoid those. Rest a node that is named twice, or by two jobs. The trap is a lead that is itself cut off and blames all others, and a link between sites, which is no node's fault. When only some nodes are untried, take those first and fill up with the rest. A spanning job whose one node reached no gateway looped in the same way for eight incarnations. Its stalls name two nodes, of which only one recurs. By reading, a `NetworkFault` blames no node either.
Found by: a model testing wide jobs
