# The proxy of one node dies of a signal as it starts, Slurm says so at once, and the pilot's other nodes still idle for six minutes

**Open.** `tests/known_issues/cases/proxy-that-crashes-at-birth-idles-pilot/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: broken promise
Rank: 3
Promise: docs/sick-nodes.md, "A pilot also starts without nodes whose proxies never join, if more than half have. It does so as soon as Slurm says that the others have failed".
Trigger: On one node of three, Python dies of SIGBUS at its start, as it does on a broken mount. A real Slurm writes "srun: error: n1: task 1: Bus error" to the pilot's output.
Expected: The pilot starts on the other two nodes, and the node is named and left out of later pilots.
Got: After 75 s the pilot still reads "queued for waiting jobs", and no command names a problem. With a shorter patience_s it started after four times that time, which is 360 s by default. The node was not named then either, so nothing keeps the next pilot off it.
Cause: src/towline/site/providers/slurm.py:55. _FAILED_TASKS matches only "Exited with exit code". For a signal, srun prints the signal's description instead. This was seen.
Repeats: 2 of 2
Control: The same node's Python exits with status 1, and the jobs start at once.
Fix: Also match srun's other endings, such as "Bus error (core dumped)", "Segmentation fault", "Illegal instruction" and "Out Of Memory". The trap is "Killed" and "Terminated", which sound nodes get when the whole step is ended.
Found by: a model testing public reports and outside services
