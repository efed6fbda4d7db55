# Two short campaigns failed by chance

Both failed in one run of CI, after many runs in which they had passed. In both the harness was wrong, and no promise was broken.

## A rank's `popen` gave nothing

`test_random_faults_under_load_break_no_promise` reported that rank 4 of a `sharer` had read end-of-file from `popen` at step 7, with `errno` 0 and nothing on the child's stderr.

Wrong guesses, each ruled out by reading: the parking signal kills a child before the shim has set its handler (it is `SIGURG`, which is ignored by default); the queue's `SIGTERM` reaches a new child
(it is ignored through `exec`); the lab kills a child before its proxy (the proxy waits 0.1 s before it judges, and the pids had not wrapped).

The clue was the step. Step 7 has the job's first `popen`, and only the first `exec` of a program on a node asks the proxy what to start. Until the answer comes, the child still has the name `sharer`.
The fault "SIGKILL to one process" meant to spare the children of ranks, since a parent sees such a kill as a failed command under any launcher. But it knew them by the name `sh`.
In a rerun that job was submitted 11 s before that fault. A script that kills the first child of a rank that the harness would accept gave the same two breaches, word for word, with the same rank and step.

The harness now also spares the children of a `sharer`. Ranks, spawned ranks and all of Towline's own processes are struck as before.
Treating such a kill as the node's fault was rejected: static programs kill their children without leaving a note, so sound jobs would restart without end.

## Nothing was restored

`test_files_are_delivered_once_and_from_counted_work_through_faults` demands that some process was restored. Of its eight faults only one can strike a pilot, and only in half of the draws.
The draws depend on what earlier faults found, so the seed does not fix them. The failure came again in the first run by hand.

The campaign now begins with one more fault, which kills a pilot under a job that has a checkpoint. So every run puts a rollback at stake, where before only some did.
