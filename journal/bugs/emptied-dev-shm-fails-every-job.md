# The account's files in /dev/shm are removed once, and the running job, every waiting job and every later one fail, though /dev/shm is sound

**Open.** `tests/known_issues/cases/emptied-dev-shm-fails-every-job/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: crash
Rank: 2
Promise: docs/sick-nodes.md: "None of this needs an operator", and "A node that has failed its own check gets work again as soon as it passes". B17. docs/deployment.md lets a job restart after a purge of `node_path`.
Trigger: Something removes the account's files in /dev/shm while a pilot lives. systemd-logind does that when the account's last login session on a host ends (`RemoveIPC=yes`, its upstream default), to processes that were started outside a session, as by the manual's `crontab` line or by Slurm. So does an epilog that cleans by user. The case does it with `find -delete`, in a /dev/shm of its own; logind itself was not run.
Expected: The proxy makes its directory again, or ends so that a new one starts. The running job restarts from its checkpoint, and the others run.
Got: On one machine the job that ran, the three that waited and a later `run` all fail with "it went wrong 3 times in a row ... No such file or directory: '/dev/shm/towline-0/...'", the waiting ones within a second. `sites` says "it cannot use /dev/shm". In a lab with batch sites (seen once, not in this script), the nodes are called sick, and a job on them runs on with its cut failed for the same reason.
Cause: `NodeDirectories.make` in pilot/directories.py makes only the directories that it has never held (`range(len(self._held), ...)`), so one that has vanished stays missing for the proxy's life, and the node's check can never pass. `_is_only_node` in coordinator/state/nodes/sick_nodes.py then gives that proxy every job.
Control: Nothing is removed. All five complete.
Fix: Make a held directory again if it has gone, and restart the incarnations that had files in it.
Found by: a model testing the core
