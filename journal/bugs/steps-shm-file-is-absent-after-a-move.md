# A step's file in `/dev/shm` was refused to the next step, but absent after a move

Found by a model that put a `hold` between two `srun` lines. Without the move the job failed. With it, the second step found no file, and the job completed.

**Cause.** Such a file is saved in its rank's image, and an ended step's ranks have none. Their ids are also given out again, so a later rank could have become the owner. The same held for spawned processes.

**Fix.** When a process is forgotten, its files are removed and their names stay taken. Each cut saves those names, and a listing shows them.

| Option, by reasoning | Why not |
|---|---|
| Remove the files, and free the names | Under Slurm the next step finds them, so a script that ignores the error would get another result in silence. |
| Save the files with the node | A node that has no process between two steps has no image, and the next step's rank may be elsewhere. |

**Test.** `tests/fence/test_moves.py`.
