# A member on a slow node takes the nodes of a sound member, which may not use the slow one and so stands still for a whole queue wait

**Open.** `tests/known_issues/cases/sound-member-gives-its-turn-for-a-sick-node/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: broken promise
Rank: 2
Promise: docs/sick-nodes.md, a slow node's jobs "Move once other nodes are free, and lose no work", and "So members take turns on slow nodes, and end together."
Trigger: Six members fill their pilots at a site whose queue takes an hour. One node runs at 0.4 of its speed, so it is set aside as sick, and its member runs on there.
Expected: All six keep running until another node has started, or they take turns on the slow one.
Got: The member furthest ahead is stopped, and the slow one takes its node. The slow node gets no job, so the stopped member stays queued until a new pilot starts or another member ends. The ensemble runs on five nodes where it had five and a half, and a member that was well becomes the last.
Cause: scheduler/laggards.py:80 (`_place_of_a_leader`) checks that the laggard can use the leader's nodes, and never that the leader can use the laggard's. A real member's node is called slow after 80 s, long before the lead is large enough, so every node that is 1.5 times slower ends this way. The effect was seen, and the lines were read.
Repeats: 2 of 2
Control: With no slow node, nobody stands still.
Fix: Displace a leader only if it then has a gang, and claim that in the same step. Either let it use the sick node for that, as the laggard did, or leave the laggard where it is until sound nodes are free. By reading, the leader is also left without slots if the laggard's pilot is retiring, if its site or processors do not suit the leader, or if another user's job takes the freed slots.
Found by: a model testing storms
