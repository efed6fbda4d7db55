# Charging a fault to its node

## The problem

With one full scratch disk among three nodes, six of eight jobs failed within ten seconds, retries or not. The node was always free, so each waiting job was placed on it three times, and the strikes counted against the job.
Now all eight complete, and one launch is wasted.

## Who knows what

| Question | Chosen | What lost, and why |
|---|---|---|
| What is a node? | A site and a host name. | A pilot's index: the sickness would be forgotten with the pilot, and the queue grants that node first next time. |
| Who remembers? | The coordinator, in its records. | The agent, as the Slurm provider did: it forgot at a restart, and cannot compare jobs across sites. |
| How is it found? | First by the proxy's own check. | Only by counting failures: that costs at least two jobs, and cannot say what is wrong. |
| When is a failure judged? | The proxy checks its node before it says `Gone`, so the coordinator knows both when it judges. One place covers a full disk, a failed fork and a crash. | A check at each place that can fail a job. A batch script needs that too, since it may ignore a step's status, so a step that fails on a sick node breaks the incarnation. |
| A proxy that has no disk at its start? | It joins, and says so. | It exits, as before: with 5% of nodes sick, 87% of pilots of 40 nodes would be lost after hours in the queue. |
| Does the check sync? | No. | A sync waits for all that the ranks have written, and finds hangs that harm nobody yet. |
| Is the store probed at intervals? | Only at the start and after a fault. | 20,000 nodes would keep a connection to a server each. |
| How does the scheduler see it? | As slots that are taken, and that count as demand. Placement and provisioning needed no other change. | Retiring the pilot gives up 39 sound nodes. Lowering the site's limit would have turned off its standing queue. |

## Crashes

"Two different jobs crashed there" condemns every node under an array that always crashes. So each strike is weighed by how the same program fares elsewhere: failures there, out of the runs that failed or *came further*.
Merely running elsewhere is no proof, since members that all fail at hour 20 are all running at hour 19. A sweep in which many members fail by their parameters can still hit one node by chance.
That corrects itself: the job whose failure tipped it runs again for free, and its failure elsewhere clears the node.

A mere preference for other nodes did not save retries. The sick node is the only free one, so a job spends them all there in seconds. Waiting for others after the first failure would cost a wide job its slots for a stray SIGKILL.
So it waits after the second, or before its last retry.

A free second run for every crash would save the first members without `--retries`. It lost, because each job with a real bug would run twice.

## A rank that will not park

It was judged as the program's obstacle: it failed a young job, and held an old one until its pilot ended. Restarting after two failed cuts left the job still for 93 and 122 s in the lab, most of it in waiting for a cut to be due.
Nodes now also look for a suspended rank whenever nothing was exchanged in a measurement of pace, which covers `--checkpoint files` too. A suspended helper, and a thread that blocks all signals, stay the program's own obstacles: a restart would not help.

## Numbers

`docs/performance/faults.md` has them. A node that falls sick under a running member costs that member's uncounted work and its place in the queue: about three minutes of makespan, however long the members are.
That is 4.4 to 4.9% for members of half an hour, which misses the target of 3%.

## Left

- PBS cannot be told to leave a node out. The node is then idle in its pilot, and paid for.
- A node that reaches no store is believed only once the coordinator has reached that store again, which took a second launch and 29 s in all.
- Strikes and paces are lost at a change of leader. Rests are not.
- The lab cannot hang a node's disk or stop it from forking, since root ignores the limit on processes. The simulation and `tests/pilot/test_health.py` have those.
- A proxy that itself blocks on the hung disk is silent, and its whole pilot is lost. The node is then excluded.
