# `cp -f` over a running program crashed it

Found by a model testing programs. Each rank staged the executable and ran it, and a late rank's copy killed an early one with SIGSEGV.

**Cause.** Linux refuses to open a running program for writing, and `cp -f` then makes a new file. But the job's programs start as arguments of a loader, or run on another node.

**Fix.** A node tells the others of each program that it brings for a start or a restore. An open of such a file for writing asks all nodes, and gives `ETXTBSY` if a process has it
mapped as code (`pilot/files/requests/running.py`). The news rides on a message that earlier releases ignore.

**Cost.** A round trip for each such open, if another node has started that file. At first every such open took one, in turn, and a model that tried to break the fix found a farm 29 times slower.

**Test.** `tests/end_to_end/test_libraries.py`, `test_a_running_programs_file_is_busy_on_every_node_also_after_a_move`.
