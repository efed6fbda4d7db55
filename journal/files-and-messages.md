# Files against messages: hold or stamp

A rank writes a file and sends a message. The receiver, on another node, must find the file.

| Design | How |
|---|---|
| Hold | No message leaves a node until all nodes have acknowledged its changes. `alternatives/hold-messages-for-files.patch`. |
| Stamp | The message leaves at once, behind a stamp: how many changes its node has made, and how many batches of the hub's order it has begun to apply. The receiver waits until its node has got that far. |

Both were built. Hold came first, because it looked simpler and its cost looked rare.

## Hold is wrong

Rank A makes a file and says nothing. Rank B sees it appear and tells rank C. B has no changes of its own, so its message is
not held, and can reach C before the file does. `tests/files/programs/relay.c` does this 150 times: under hold C missed the
file in some of them, at one site and at three. Under stamp it never did. The same gap opens when B learns of A's change from a
failed `O_EXCL` or from a lock. The random test against a plain directory had passed 100 seeds under hold, since its driver
waited for each change to settle before the next step.

Mending hold would mean holding every node's messages whenever any node changes a file.

## Stamp is faster

Real processes in the lab: two ranks at each of two sites 20 ms apart, steps of 40 ms with one barrier, and one rank at the far
site from the hub using a file in every step. `benchmarks/files.py steps`, three alternating runs on a quiet 32-core machine.

| In each step | Hold, ms | Stamp, ms |
|---|---|---|
| No file | 56.4 to 56.9 | 56.7 to 57.3 |
| Reopens a log and appends | 58.4 to 58.7 | 58.0 to 58.4 |
| Creates a file | 67.6 to 67.7 | 61.3 to 62.0 |
| Rewrites a file and renames | 64.1 to 64.3 | 58.0 to 58.1 |

The prototype lost 24 ms a step by closing a file in each. Claims remove that in both designs for a file that one node keeps to
itself.

## Why it was cheap after all

A stamp was feared to need a vector with an entry for each node, in every message. The hub's total order reduces it to two
numbers, and it is a frame of its own that is sent only when it has changed. A job that touches no file sends one for each pair
of ranks.

Its price: the receiver waits inside the library, so even `MPI_Test` can block for as long as the change is under way.
