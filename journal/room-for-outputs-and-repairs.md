# Room for outputs and repairs

**Problem.** Only cuts were admitted by size. An output or a repair was written until the store was full, and its part stayed. So one
output of 150 MB, or a reboot of one server, stopped every job at sites of 100 to 260 MB. The rule is now that neither may fill the stores for
others, and that nothing which counts is deleted for them. The options that were not chosen were reasoned out, not built.

## Outputs

| Option | Why not |
|---|---|
| Admit every output before it is written | Every job's end would pay for a second read and a round trip, and would need the coordinator. |
| The coordinator ends the hold of a stalled output | The next try may be under way under that hold, and would report a root with parts missing. |
| Each lead asks the stores for their room | Members that end together all see the same room. |
| **After a refusal the lead gives up its hold, weighs the output, and waits for a turn** | Chosen. |

Only the lead says which holds are over, and the next try has a higher number and builds on nothing. So a late message or a new leader can only
keep too much. If a pilot is about to end while no order can come, the lead goes round the sites by itself, as it did before.

The weight is what a site needs that has none of the output. What the refused try had handed over is about the least. Between the two, an output
is tried alone, since the site may have most of it from a checkpoint. Neither bound is certain, so it is also tried after `10 × patience_s`, and
then at doubling gaps.

A turn also reserves the room of the second copy. Without that, two sites can each fill up with the first copies of different outputs.

**Cost.** Nothing while there is room. After a refusal the output is read once more, the next try waits for a probe (`lease_s / 4`), and what had
been written is written again. A first try, or one that may fit, still fills its site until the next collection.

**Left.** First tries take no turns. Outputs at two sites that each fit at their own, and leave no room for the other's second copy, wait until a
user makes room.

## Repairs

| Option | Why not |
|---|---|
| Compare the root's size with the free room | A site that lacks one chunk of a large output would never get it. |
| Give each repair the site's free room as its limit | 32 run at once, and each would be given the same room. |
| One repair at a time | Data would have one copy for far longer. |
| **Each try gets an allowance out of the site's room** | Chosen. |

A first try gets a 32nd of the room. One that needs more waits until it can have all that it may need, and only then counts as refused.

Data that has really lost a copy may take all the room. Data whose copy is only away leaves the largest next cut of a running job and 5% of the
site free, and older checkpoints go for it only if they would make its room.

A withdrawal frees a repair's part only at a site that is no holder, while the root has all its holders. A site that has been struck off for one
damaged chunk has nearly a whole copy, which may yet be needed, so it keeps that.

**Cost.** A repair that needs more than a 32nd of the room walks its manifests twice. During an outage, data that does not fit beside the running
jobs stays with one copy in reach.
