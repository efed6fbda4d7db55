# One node of a Slurm pilot crashes and boots again, and the jobs on all its sound nodes are then killed unsaved

**Open.** `tests/known_issues/cases/rebooted-node-ends-whole-pilot/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: broken promise
Rank: 2
Promise: docs/sick-nodes.md, "Only the jobs with ranks on that node restart", and docs/promises.md, "A pilot loses a node: Only the jobs on that node restart".
Trigger: Three jobs run on a node each of one pilot, on a real Slurm 22.05 with default time-outs. The middle node loses power, so that its connections are not closed. It boots before Slurm has given it up, which takes 300 s by default. That is what a kernel panic with a watchdog looks like.
Expected: Only the middle node's job restarts.
Got: At first that holds. As soon as the node's slurmd registers, srun prints "Aborting, io error and missing step on node 1", and kills the other proxies with SIGKILL. All three jobs lose their work since their last checkpoints and go back to the queue. The history blames a sound node: "the proxy of node 2 has ended".
Cause: src/towline/site/providers/slurm.py:203 starts all proxies with one srun, and counts on its --no-kill. But srun holds a connection to each node, and aborts the whole step on an error of any of them, whatever that option says (step_launch_notify_io_failure in Slurm's src/api/step_launch.c, the same in 22.05 and in its newest source). After a boot, slurmctld makes srun test that connection, and it is reset. This was seen. The project's tests end a node by killing processes, which closes the connection cleanly.
Repeats: 2 of 2 for its finder, and 0 of 3 when it was run again. It is probably a race within Slurm, so make it repeat before you trust a fix.
Control: The node loses power and stays off, and only its job is stopped.
Fix: Let no proxy's life depend on another node's connection. One srun for each node does that, with --nodes=1 and --nodelist, and the index passed as an argument. Its traps: that is one call to slurmctld for each node, which counts against rl_enable; the grace must last until the last srun has ended; and _FAILED_TASKS reads srun's words. By reading, a centre that sets KeepAliveTime gets the same abort with no boot, once the kernel gives the connection up. The manual also says that Slurm ends a pilot when it loses the first node. With --no-kill it did not: the pilot ran on without its batch script.
Found by: a model testing public reports and outside services
