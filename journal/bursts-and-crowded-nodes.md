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

The second shape had another cause. Each receive searched one list of all senders' early messages, which is 64,000 long there.

| Option | Verdict |
|---|---|
| Only a queue for each sender | A wildcard receive would look at every sender, so a master of 5,000 workers would become quadratic. |
| **A queue for each sender, and one list of all by age** | A receive that names its source passes over nothing of other senders, and a wildcard costs what it did. Posted receives are kept in the same way. An op still fits 128 bytes. |

With two dumps, `18528a26` took 26, 30 and 28 times stock, and now it takes **0.8, 0.8 and 1.0**. A receive that names a tag still passes over its own sender's other messages.

## A strided put was a frame for each piece

Open MPI's `osc rdma` hands the provider each piece of a derived type alone. Each took a frame, a system call and a confirmation.

| Option | Verdict |
|---|---|
| `osc pt2pt`, which the review measured at 0.9 times stock | Not taken. By reading, its target must be inside MPI, so a put would no longer reach a rank that computes. Version 5 and `MPI_THREAD_MULTIPLE` lack it. |
| Hold small writes until the earlier ones are confirmed | Not built. Two puts and a flush would take two round trips between sites. |
| **Small writes that follow an unconfirmed one wait for the next poll, and share a frame** | Kept. Open MPI polls after each piece once 64 are under way, so that threshold is raised. |

| Four nodes under Open MPI 4.1, five rounds | `18528a26`, s | Now, s | Now, times stock |
|---|---|---|---|
| One put of 50,000 strided words | 3.2, 3.6, 3.4 | 0.27, 0.27, 0.22 | 35, 41, 31, where the target is 2 |
| 50,000 puts of a word | 3.5, 3.2, 3.5 | 0.21, 0.24, 0.18 | 3.2, 3.5, 2.8 |

A piece now costs about 1 µs, however it was given. Stock's 1.4 ms a round is 28 ns a piece, so only a wrapper that packs the data and sends the target's type could meet the target.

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

A profile then showed two things that each member did for itself. Members that started together each fetched and wrote every library of their shared bundle, and each decoded its survey, in 40 ms.
Now one fetches a file while the others wait, and the next takes over if it fails or ends. The decoded survey is shared.

| 64 scripts on 12 cores | `18528a26` | Now |
|---|---|---|
| Seconds | 17.1, 14.5, 14.4 | 13.0, 12.1, 11.3 |
| The proxy's core-seconds | 16.2, 13.0, 13.2 | 10.7, 10.0, 9.3 |
| Times stock, which ran six at once | 3.7, 3.2, 3.0 | 2.6, 2.6, 2.5 |

Those ratios are lower than the ones above because stock had fewer cores. On 32 it would be about 6. On a busy machine, 128 members cost the proxy 23 core-s where 48 cost 7.7, and none restarted.
What remains is flat: collections of garbage take 9%, and nothing else over 2%. A step costs the proxy 50 ms, and the target leaves it 12.
