# How the nodes of an incarnation agree

**Problem.** Start-up, cuts and the final output need barriers over all nodes, across gateways that may die at any time. A
gateway's death must not restart a job.

**Options.** These were weighed by reasoning; neither loser was built.

| Design | Cost |
|---|---|
| The coordinator drives each step | Five round trips through the leader for every cut of 300 members, and a failover in mid-cut leaves ranks parked. |
| Followers send events to the lead over a reliable stream | A second copy of the fabric's numbering and resending. |
| The lead calls, and every call is idempotent (chosen) | A node remembers the steps of one attempt. A broken connection is a repeated call. |

A node's news (a rank failed, all ranks ended, no lease) travels as the answer to a standing `Watch` call that returns the
whole state. There is then no event to lose.

# Pipes for stdout, not files

A regular file would keep the proxy out of the path, and a cut would only note its size. But gfortran buffers a regular file
and not a pipe, so live output would stall and a crash would lose the last lines; and `echo x > /dev/stderr` in a script would
truncate it. Pipes behave as under `mpiexec`.

# Cuts that build on cuts

A cut names chunks that earlier cuts put. A fault test showed the price: a store server died holding the only copy of part of a cut,
every later cut named that part, and none could count.

| Design | Cost |
|---|---|
| Restart the job when a cut is stranded (built first; now the last resort) | The wait, and the work since the last checkpoint. |
| Reuse only what a counted cut holds | At scale most cuts wait their turn to be copied, so little would be reused. |
| Ask the store for every reused chunk before each cut | A round trip that grows with the directory, and it still races the fault. |
| The coordinator orders a whole cut while one is stuck or lost (chosen) | One full read of what the incarnation wrote. |

The nodes forget before they park, not when they store, because only bytes that are fresh at the freeze are guarded against
overwriting. No order precedes the final output, so the lead probes the servers itself. With that in place, stdout could become incremental too.

# A rank that dies of SIGKILL

The exit status cannot tell the kernel's memory killer, a queue that kills a pilot's processes one by one, and an administrator
apart. Calling them all a lost pilot restarts a job that is out of memory for ever; calling them all a failure breaks the promise
that losing a pilot uses no retry. So the proxy waits a second (if the queue is killing, it dies too), and then looks at the kernel's count of
memory kills and at whether it was warned. What is left restarts the job, but is counted, so a program that kills itself still ends.

# Restart files: cut at the marker, store on the order

An order for a checkpoint often comes just before a deadline. Waiting then for the program's next restart set could miss it by
hours. So the lead freezes the files at every marker, which only starts an undo log, and stores the newest capture when an order comes.

Without a marker, a cut at an arbitrary instant catches a half-written restart file as often as the program is writing one. Waiting for
a moment with no file open for writing would never end, because logs stay open.

The first design refused a cut only while a recently opened file was open. A review showed that it still took one rank's new file
with another's old one, and records half rewritten in a file that stays open. Requiring a full second with no change at all would
refuse every model that logs each step. The chosen rule watches sizes and times of change, leaves out files that are only appended to, and
asks for a lull in proportion to the program's own rhythm. It is still an inference, which only a marker makes certain.

On a busy machine that rule at first refused too much. Looks were paced by their elapsed time and missed short lulls; a log that
was caught open counted as a new file; and writes to a file that stays open reached other nodes a second late, so two nodes' lulls hardly
overlapped. Looks are now paced by CPU time, logs are exempt, and a node that sees a change flushes it.

Lulls alone still took a long rest within a set for its end, and after every start took the first file that was renamed into place for the
whole set. Two ways to do better were weighed. Holding each capture until the next set begins gives hindsight, but always loses one interval, and
still has to know where a set begins. Learning the set from the order of writes (chosen) delays only the first checkpoint. Order alone was wrong
for a model that writes history at step 0 and then just after each restart file; timing alone was wrong when the rest is the longer gap. So
both vote, and a disagreement counts nothing.

An independent test ran six programs that rest mid-set. Five gave no mixed set in 200 checkpoints. With step-numbered names and a rank that lagged now and then, 14 of 55
were incomplete: a number above the count of ranks had been taken for a step. Now any number that goes backwards names a part of the set, and a
file that is one write behind those it used to come with is waited for.

A real model across three sites then got no checkpoint at all. Its text files varied between 12 and 15 bytes, which read as pieces and
spoilt the count of writes; and its slow start made every later lull look like the shorter kind. The hand-made cases had shown neither.
