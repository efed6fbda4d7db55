# A program writes its restart files through mappings on a disk that holds them, a checkpoint takes the spare room, and the job dies of SIGBUS

**Open.** `tests/known_issues/cases/checkpoint-takes-room-and-store-gets-sigbus/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: crash
Rank: 2
Promise: docs/files.md, "Each node needs disk for what its ranks write or read, or the job fails and says so. On a tight disk, a writer may wait while a checkpoint stores a file's old bytes."
Trigger: In each cycle a program fills a new file of 180 MiB through `MAP_SHARED`, unmaps it and removes the last one. The node's disk has 500 MiB, so the program needs 72% of it. Checkpoints fall meanwhile, and the node sends 50 MB/s.
Expected: The job completes, as it does with `write`, which waits until the checkpoint has given the room back.
Got: Within six cycles the job fails with "rank 0 was killed by signal 7 (Bus error): model crashed in libc.so.6, called from main". Nothing names the disk, and the failure counts as the program's. Under a script without `set -e`, the script would go on.
Cause: Towline keeps room that the program has given up: removed files that a cut still needs, and the copy that `set_aside` makes of a mapped file (src/towline/pilot/files/coherence/writable_mappings.py:268). A `write` that meets a full disk asks requests/room.py:35 and waits. A store into a hole has no such path, and the copy leaves only an eighth of the disk free (replica/disk.py:86). The crash was seen, and the two holders of room only read.
Repeats: 2 of 2
Control: The program uses `write`. The mapping also passes with no checkpoint.
Fix: Count the holes of held files as taken, in `spare_bytes` and when a file is first held: `hold` can wait for room as `write` does. A removed file that was mapped also keeps its room for up to a second with no cut, since `_sweep` must let go of it first and `free_now` does not wait for that. Without the pause after each cycle, that alone killed the program in 3 of 3 runs. If a process still dies of SIGBUS at an address in a held file, treat it as a full disk, and say so.
Found by: a model testing files
