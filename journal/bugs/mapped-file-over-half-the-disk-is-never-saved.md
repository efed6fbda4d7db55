# A program keeps a mapped file that fills over half of the node's disk, and the job can never be checkpointed, held or moved

**Open.** `tests/known_issues/cases/mapped-file-over-half-the-disk-is-never-saved/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: hang
Rank: 2
Promise: docs/files.md, "Each node needs disk for what its ranks write or read"; docs/promises.md, a job that "holds something that can never be checkpointed ... fails in its first minutes, with the cause and the remedy"
Trigger: A program fills 300 MiB through `MAP_SHARED` on a node whose disk has 500 MiB, and then only waits. The owner runs `towline hold`.
Expected: The job is saved and held within a second or two, as when it uses `write`.
Got: Every cut fails, with "no room for what the program overwrote or removed", though it has overwritten nothing. `towline hold` does not return. In one run the job stood for 10 minutes with "10m02s saving" and no work done, and it did not fail either. At its pilot's end all of its work is lost.
Cause: src/towline/pilot/files/workspace.py, `freeze`, awaits `set_aside` (coherence/writable_mappings.py:268), which copies all unsaved blocks to the same disk before the cut may be stored. When that disk is full, cuts/frozen.py `_await_progress` waits for a store that cannot have begun, and gives the cut up after 2 s. The changed blocks only grow, so no later cut can do better. Seen.
Repeats: 3 of 3
Control: The program fills the file with `write`.
Fix: Keep the processes parked until the rest has been stored, as the images do with memory that does not fit. A cut with `stay_parked` needs no copy at all. The copy also takes room that a running program needs: a `write` then waits in requests/room.py, but a store gets SIGBUS.
Found by: a model testing files
