# A user stops the experiment in a subfolder by `touch other-experiment/STOP`, and a sound `run` above it exits 1

**Open.** `tests/known_issues/cases/neighbours-stop-file-fails-run/` shows it.

Kind: wrong message
Rank: 3
Area: Clients
Promise: docs/steering.md, "It exits 1 if the job then looks for that file in vain".
Trigger: The job tests for `./STOP`, which never exists. During the run, a file of that name is made in another folder of the input directory.
Expected: `run` exits 0, since `mpiexec` gives the same result.
Got: It exits 1 with "job 1 looked for .../other-experiment/STOP and did not find it", which is untrue.
Cause: src/towline/client/late_inputs.py:84 compares only the last part of the path, which is all that the job records. Only read.
Repeats: 3 of 3
Control: With another name for the new file, `run` exits 0.
Known: journal/bugs/late-forcing-file-reads-as-absent.md admits that names are compared without their folders.
Fix: Record the folder of each vain look. The known issue `stand-in-job-misses-late-input` needs the same.
Found by: the tester of the journal's leads
