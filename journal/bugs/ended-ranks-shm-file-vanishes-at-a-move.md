# A file that an ended rank left in `/dev/shm` was absent after a move

**Seen.** By reasoning about launched steps, and then in a test. `srun -n 1 touch /dev/shm/x`, a move, and `srun -n 1 ls /dev/shm/x || true` completed. Without the move the job fails, since
two ranks use the name. Under Slurm the second step finds the file. A file that `before` had left went the same way.

**Cause.** Such a file moves in its maker's image, and a rank with no process has none.

**Options.** Keeping the content for the next step's rank of the same number would make more scripts run, but two steps' ranks of one number need not share a node, and under Slurm all ranks of a node see the file. Deleting
the file at the step's end is the same everywhere, but silently differs from Slurm. Failing at the step's end would turn away programs that merely leak a file.

**Fix.** A cut lists the names of such files. A restore makes empty ones on the lead's node, owned by no process, so any use fails the job as it would have without the move.

**Test.** `test_a_file_that_a_step_leaves_in_shared_memory_is_never_missed_in_silence`.
