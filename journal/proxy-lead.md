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

Each cut puts the incarnation's whole spool again. Naming the chunks of an earlier cut would be cheaper, but that cut may never
have counted, and its chunks may have been collected. Output is small beside memory, and the store drops duplicates.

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
