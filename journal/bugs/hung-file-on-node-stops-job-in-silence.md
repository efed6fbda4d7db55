# Reads of one of a job's files hang on its node, and the job reads `running` for ever with no reason, even after its program has exited

**Fixed.**

Kind: hang
Rank: 2
Area: Sick nodes
Promise: `docs/sick-nodes.md`: if a node's "disk hangs for a minute", its jobs "restart elsewhere" (SN3); `docs/stuck-jobs.md` (SJ1).
Trigger: Reads of a file that the job has written hang on `node_path`, while new files there work, as on scratch space with one hung data server.
Expected: The job restarts, as it does after `patience_s` if the same reads give EIO. At least `status` gives a reason.
Got: 145 s (18 times `patience_s`) after the program's last line and exit, `status` says `running` and "now working", `history` ends with "all ranks run", `sites` names nothing, and `--fail-if-stuck 20s` has not fired. In another run no checkpoint counted or was reported as failed, and `cancel` had not returned after 40 s.
Cause: `NodeCuts._write` (`pilot/node/cut.py`) waits for the file's read with no limit on progress, and `_try_disk` (`pilot/node/health.py`) tries only a new file of its own.
Repeats: 3 of 3
Control: Completes if the reads do not hang.
Made by: no fix, by reading
Found by: a model testing the operator's side

**Fix.** The node's check of its disks first waits for the reads and writes of jobs' files that its threads have begun. If one lasts as long as a hung disk's check may, the node is sick in the same way, and its jobs restart elsewhere.
Small transfers run on the event loop, so one that hangs silences the proxy, which loses its pilot.

**Test.** `test_one_file_that_hangs_makes_the_node_sick_though_new_files_work` in `tests/pilot/test_health.py`.
