# Bursts of small messages, and crowded nodes

A review of `deaa6be6` found two cliffs in a running member, and came with a crude patch for each. Both were rebuilt. The figures are from real processes in the lab on 32 otherwise idle
cores, with the old and the new commit in turn, three runs each.

## A burst cost a round trip for each message

Eight ranks each start 200 sends of 8 KB to an output server 20 ms away. Beyond the first window a send is an offer, and each offer doubled its sender's window, though the whole burst was
already on its way. Five offers reached the limit of 32 MB, and four senders used up all growth for good.

| Option | Result |
|---|---|
| The review's patch: an offer that fits the window, by count times size, widens nothing | Not kept. By reading, a receiver whose receives are posted would never widen again, so a stream over a long link would stay at its second window. It also guessed the bytes. |
| Hold the credit back, and spend it on the offers first | Not built. It keeps the bound for each sender exactly, but delays the credit that ends the offers. |
| **One widening serves as many offers as it would have let through,** until the sender shows by an eager message that it has the credit | Kept. The offers borrow their memory from the rank's room for growth until they are matched, so the bound of 128 MB in all holds. One sender can hold twice its window, once. |

| Times stock `mpiexec` | Before | After |
|---|---|---|
| 200 fields of 8 KB | 53, 55, 55 | **0.8, 0.9, 0.9** |
| 8,000 fields of 64 bytes, a shape that was not tuned for | 125, and two runs that did not end in 200 s | **54, 38, 46** |

The second shape is still far off, and it was not profiled. The likely cause is that each receive searches one list of all senders' early messages, which is 64,000 long there. A list for each sender is the next thing to try.

## Small jobs on one node were quadratic

Each step's end queued a full garbage collection, which visits the objects of all the node's jobs, on the loop that renews the lease. Now one collection serves all who asked, and collections take
at most a twentieth of the loop's time. That also replaces the rule that counted a job's waiting steps.

| 48 scripts of three steps, on one node | Before | After |
|---|---|---|
| Seconds | 37, 35, and one run that was cut short | 14, 12, 19 |
| The proxy's core-seconds | 35, 34 | 13, 11, 16 |
| Stock `mpiexec` on 32 cores, s | 3.1, 2.6 | 1.4, 1.3, 1.5 |

That is still 9 to 13 times stock, where the target is 1.5. The proxy's one thread is busy throughout while 91% of the cores idle, at about 0.09 s for each step. Only less work for each job, or a
process for each job, can close that.
