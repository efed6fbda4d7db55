# A process that worked, but missed every cut, restarted its job

Fixed, and never released. Found by reading the fix of [the hang after a move](spawned-process-hangs-after-a-move.md). A tool that blocks signals behind libc's back cannot park.
Late in a job it was left to finish. With that fix its job was restarted after five minutes, each time, and so could never end.

The five minutes now count from the last change in the processor time of the process and its offspring. The price is that a process which spins for ever is again ended only by its
pilot's end, though the log says where it stands. Counting reads, writes or page faults instead would catch that, but also a sound loop that only computes.
Static tools were never affected, since they are refused before that clock starts. The tests are in `tests/image/test_unparked.py`.
