# `ldd bin/model` in a batch script says "not a dynamic executable" if the inputs take over 16 MB, and the job fails without its files

**Open.** `tests/known_issues/cases/ldd-reads-zeros/` shows it.

Kind: crash
Rank: 2
Area: Files
Promise: docs/files.md: "Read-only mappings, `exec` and `dlopen` see the present content."
Trigger: `ldd`, or `ld.so PROGRAM`, on one of the job's programs whose bytes this node has not fetched: an input of a job with over 16 MB of inputs, a copy after a move, or another node's file.
Expected: the list of libraries, as in a plain directory.
Got: "not a dynamic executable", and status 1. Under `set -e` the job fails, with "its newest work could not be saved: its files could not be stored". Without it the job completes with that wrong line if the same node runs the program before the next cut. Otherwise the cut finds that the file "was read without going through the C library".
Cause: native/files/names.c:360, only read: `needs_nothing` lets the loader start unasked, since it has a soname. src/towline/pilot/files/tracing/filters.py:200 then allows its read of 832 bytes, on the ground that libraries are brought unasked. A program is not, so the loader reads the placeholder's zeros.
Repeats: 2 of 2, and once after a move
Control: with 1 MB of inputs, which are all fetched at the start, `ldd` lists the libraries.
Known: no
Fix: when the program to execute is a loader, fetch the files that its arguments name, and lay them out if they are deferred. Any other raw read of exactly 832 bytes passes in the same way.
Found by: the tester of the working directory
