# A file that an ended rank left in `/dev/shm` was absent after a move

**Seen.** By reasoning about launched steps, and then in a test. `srun -n 1 touch /dev/shm/x`, a move, and `srun -n 1 ls /dev/shm/x || true` completed. Without the move the job fails, since
two ranks use the name. Under Slurm the second step finds the file. A file that `before` had left went the same way.

**Cause.** Such a file moves in its maker's image, and a rank with no process has none.

**Options.** Keeping the content for the next step's rank of the same number would make more scripts run, but two steps' ranks of one number need not share a node, and under Slurm all ranks of a node see the file. Deleting
the file at the step's end is the same everywhere, but silently differs from Slurm. Failing at the step's end would turn away programs that merely leak a file.

**Fix.** The file is removed, and its name stays taken for the rest of the job, so any use fails the job with or without a move. That happens when a launched step ends, and at a cut for any other rank that has no process left.
A first fix listed the names in the images, and a restore made empty files under them. It worked, but it could meet another job's file of that name, and the list of taken names needs no file.

**Test.** `test_a_file_left_in_shared_memory_is_never_missed_in_silence`.
