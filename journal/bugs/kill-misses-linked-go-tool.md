# `kill` and `timeout` silently do not end a dynamically linked Go tool

**Fixed.**

Kind: wrong answer
Rank: 2
Area: Files
Promise: `docs/files.md`, a script may call a static or Go tool that only reads files (F19); P3, for `timeout`; B11
Trigger: A script runs `./tool & kill $!; wait $!` or `timeout 0.5 ./tool`. The tool is written in Go and imports `os/user` or `net`, so it is linked dynamically. No fault is needed.
Expected: The tool ends, and `wait` gives 143.
Got: It runs on to its own end, and `wait` gives 0. `signal.Notify` gets nothing, also if the tool signals itself. A garbage collection hangs for good beside a goroutine that spins, since Go preempts with SIGURG.
Cause: `to_deliver` in `pilot/files/tracing/traced_signals.py` leaves the stand-in as it is for a program that loads the shim. By reading, Go also sets handlers for the stand-ins' own numbers: `sigaction` in `native/image/signals.c` answers `EINVAL`, and Go then makes the raw call, which replaces the shim's handler with one that drops them.
Repeats: 4 of 4, at a site and on one machine
Control: Passes if the tool is built with `CGO_ENABLED=0`.
Made by: no fix. Release 1d6c495b does the same. The fix of `timeout-does-not-end-go-tool` covers only static tools.
Found by: a model testing the newest fixes

**Fix.** Go sets its handlers through the shim, but makes three kinds of call by itself. The tracer now mends those in a process that has the shim.

| Go's own call | Now |
|---|---|
| Sets a handler for a stand-in's number | It only reads the old one, so the shim's stays. |
| Signals its own process or thread, to die of a signal or to interrupt a goroutine | It sends the stand-in. |
| Unblocks a signal before it dies of it | It unblocks the stand-in too. By reading, it would otherwise exit with 2. |

Letting Go handle the real signals was not tried: once a restore has left it untraced, the queue's would reach it.

**Test.** `test_a_dynamically_linked_go_program_gets_the_jobs_signals_and_its_own_and_not_the_queues` in `tests/files/test_unobserved.py`.
A tool that computed, collected garbage and started commands for 20 s also ended rightly through a checkpoint every 2 s and a hold.

**Cost.** The tracer reads the process's map for each such call, of a static program too. [After a restore](held-go-tool-takes-restorer-for-itself.md) the tool is
untraced, and only the first of the three holds. By reading, none does on a node that forbids tracing.

**For users.** If a script ends a dynamically linked Go tool with `kill` or `timeout`, check whether that tool ran on.
