# The processor times in `/proc/PID/stat` started again after a move

Admitted by the manual, and reproduced by a model that fixed bugs. `ps` and `psutil` saw the time go back.

**Fix.** The translated file adds what the process had used before, as `getrusage` does (`native/image/proc.c`). A first thread's own file gets its process's share.

**Test.** `tests/image/test_scripts.py`, `test_processor_times_in_proc_go_on`.
